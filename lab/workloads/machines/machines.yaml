about: a full cluster of every sort of crawl, for faults that are made by other means
# It fills 14 workers. See "On separate machines" in lab/README.md.
duration: 10m
drain: 3m
cluster: {coordinators: 3, workers: 14, racks: 4}
tenants: {count: 40}
watch: {status: 500ms, partitions: 1s, list: 500ms, download: 250ms}

groups:
  - name: giant
    count: 4
    background: true
    site: {hosts: 250, links: 40, latency_ms: 1500..2500, kb: 4}
    weight: 10..100
  - name: steady
    count: 300
    until: 10s
    background: true
    site: {latency_ms: 50..400, links: 10, kb: 2}
    delay_ms: 800
    weight: 1..10
  - name: arriving
    per_minute: 180
    site: {pages: zipf 5..150, latency_ms: 20..200, redirects: 7, private: 13, images: 5, flaky: 23, links: 10, kb: 3}
    connections: 1..3
    delay_ms: 100
    weight: 1..10
  - name: shared
    per_minute: 15
    sites: 4
    site: {pages: 40, latency_ms: 30, links: 10, kb: 2}
    delay_ms: 60
    weight: 1..5
  - name: limited
    per_minute: 15
    site: {hosts: 5, latency_ms: 100, links: 10, kb: 2}
    delay_ms: 200
    max_pages: 30..200
    max_slots: 2..4
  - name: steered
    per_minute: 15
    site: {pages: 100, latency_ms: 50, links: 10, kb: 2}
    delay_ms: 100
    actions: [{after: 2s, do: patch, delay_ms: 300}, {after: 6s, do: suspend}, {after: 12s, do: resume}]
