about: a full cluster with busy users, for slow and full disks, a slow store, bad links and new machines, made by other means
# It fills 16 workers. See journal/runs/failing-parts.md for the faults.
# Give the coordinators --seal-size 2MB --seal-age 100s --gc-grace 20s --gc-period 5s --keep-ended 45s.
seed: 8521
warmup: 20s
judge: {share_5m: 0.9, known: {shares: {issue: 713, floor: 0.75}}}
duration: 16m
drain: 3m
cluster: {coordinators: 3, workers: 16, racks: 4}
tenants: {count: 17}
watch: {status: 500ms, partitions: 1s, list: 400ms, download: 300ms, exports: 2, dashboards: 1}

groups:
  - {name: wide, count: 3, background: true, site: {hosts: 450, links: 24, latency_ms: 2400..3800, kb: 2}, weight: 20..120}
  - {name: steady, count: 160, until: 10s, background: true, site: {hosts: 1..3, latency_ms: 150..1100, links: 8, kb: 1}, delay_ms: 1000..2500, weight: 1..10}
  - name: arriving
    per_minute: 150
    at: 12s
    site: {pages: zipf 2..90, latency_ms: 20..300, redirects: 8, private: 13, images: 5, flaky: 17, links: 8, kb: 2}
    connections: 1..3
    delay_ms: 80..300
    weight: 2..10
  # A slow store or disk holds these up first.
  - {name: heavy, per_minute: 4, site: {pages: 4, latency_ms: 100, links: 8, kb: 400..2400}, delay_ms: 1500, weight: 4}
  - {name: shared, per_minute: 14, sites: 6, site: {pages: 20, latency_ms: 50, links: 8, kb: 1}, connections: 1..2, delay_ms: 60..200, weight: 1..9}
  - {name: refused, per_minute: 12, site: {pages: 10, latency_ms: 40, links: 8, kb: 1, limit_connections: 1, limit_delay_ms: 300}, delay_ms: 100, weight: 4}
  - {name: exact, per_minute: 8, site: {hosts: 40, latency_ms: 400, links: 12, kb: 1}, weight: 60, max_pages: 80..300}
  - name: steered
    per_minute: 40
    site: {hosts: 2, pages: 70, latency_ms: 80, links: 8, kb: 1}
    connections: 2
    delay_ms: 400
    weight: 5
    actions:
      - {after: 3s, do: patch, connections: 1, delay_ms: 1200}
      - {after: 8s, do: suspend}
      - {after: 13s, do: resume}
      - {after: 21s, do: cancel}
