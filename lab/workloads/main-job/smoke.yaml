about: a little of everything that sites and users do, with no faults
duration: 5s
drain: 60s
cluster: {workers: 2}
tenants: {count: 3}
watch: {status: 100ms, partitions: 500ms, list: 250ms, download: 250ms}

groups:
  - name: plain
    count: 12
    until: 4s
    site: {pages: zipf 3..200, latency_ms: 5..30}
    connections: 2..4
  # Redirects, images, pages that robots.txt forbids, and pages that answer 503 once.
  - name: varied
    count: 3
    site: {pages: 40, hosts: 3, latency_ms: 10, redirects: 7, private: 9, images: 5, sitemap: 50, flaky: 13}
    connections: 2
  - name: https
    count: 2
    site: {pages: 30, tls: 1, latency_ms: 10}
  - name: heedless
    count: 1
    site: {pages: 20, private: 3, latency_ms: 10}
    ignore_robots: true
  - name: delayed
    count: 1
    site: {pages: 4, crawl_delay_s: 1}
  # The site allows less than the crawl asks for, and says so with 429.
  - name: bold
    count: 1
    site: {pages: 3, limit_connections: 1, limit_delay_ms: 300}
    delay_ms: 50
  - name: shared
    count: 4
    sites: 1
    site: {pages: 25, latency_ms: 10}
    weight: 1..8
    delay_ms: 20
  - name: capped
    count: 2
    site: {hosts: 10, latency_ms: 10}
    connections: 4
    max_pages: 100..300
    max_slots: 5
  - name: overgrown
    count: 1
    site: {latency_ms: 10}
    max_frontier: 200
  - name: steered
    count: 2
    site: {pages: 150, latency_ms: 20}
    delay_ms: 20
    actions:
      - {after: 1s, do: suspend}
      - {after: 4s, do: resume}
      - {after: 4500ms, do: patch, weight: 5, connections: 4, delay_ms: 0}
  - name: dropped
    count: 1
    site: {latency_ms: 20}
    actions: [{after: 2s, do: cancel}]
