about: a full cluster that is calm for six minutes at each end, for faults in between that are made by other means
# It fills 16 workers. See "On separate machines" in ../README.md, and ../../journal/checked-on-vms-last.md for the faults.
# Give the coordinators --seal-size 2MB --seal-age 100s --gc-grace 20s --gc-period 5s --keep-ended 45s.
seed: 4177
warmup: 20s
duration: 23m
drain: 3m
cluster: {coordinators: 3, workers: 16, racks: 4}
tenants: {count: 31}
watch: {status: 600ms, partitions: 1500ms, list: 500ms, download: 300ms, exports: 1, dashboards: 2}

groups:
  - {name: wide, count: 4, background: true, site: {hosts: 350, links: 30, latency_ms: 2200..3600, kb: 2}, weight: 15..150}
  - {name: deep, count: 1, background: true, site: {latency_ms: 1100, links: 12, kb: 2}, connections: 40, weight: 60}
  - {name: steady, count: 220, until: 12s, background: true, site: {hosts: 1..2, latency_ms: 120..900, links: 8, kb: 1}, delay_ms: 900..2000, weight: 1..12}
  - name: arriving
    per_minute: 130
    at: 15s
    site: {pages: zipf 2..120, latency_ms: 15..250, redirects: 9, private: 11, images: 6, flaky: 19, tls: 1, links: 8, kb: 2}
    connections: 1..4
    delay_ms: 60..300
    weight: 2..10
  - {name: shared, per_minute: 16, sites: 5, site: {pages: 25, latency_ms: 35, links: 8, kb: 1}, connections: 1..2, delay_ms: 50..140, weight: 1..9}
  # These sites answer 429 with Retry-After to their crawls' pace.
  - {name: refused, per_minute: 10, site: {pages: 12, latency_ms: 40, links: 8, kb: 1, limit_connections: 1, limit_delay_ms: 250}, delay_ms: 120, weight: 4}
  - {name: exact, per_minute: 8, site: {hosts: 30, latency_ms: 350, links: 12, redirects: 7, kb: 1}, weight: 70, max_pages: 90..400}
  - {name: capped, per_minute: 8, site: {hosts: 7, latency_ms: 140, links: 8, kb: 1}, delay_ms: 150, max_pages: 25..120, max_slots: 2..4, weight: 5}
  - {name: large, per_minute: 3, site: {pages: 3, latency_ms: 80, links: 8, kb: 900..1800}, delay_ms: 2000, weight: 4}
  - name: steered
    per_minute: 24
    site: {hosts: 2, pages: 60, latency_ms: 60, links: 8, kb: 1}
    delay_ms: 150
    weight: 5
    actions:
      - {after: 2s, do: patch, delay_ms: 600}
      - {after: 7s, do: suspend}
      - {after: 12s, do: resume}
      - {after: 14s, do: patch, delay_ms: 150, weight: 9}
      - {after: 16s, do: patch, delay_ms: 700}
      - {after: 22s, do: cancel}
  # Its orders must reach borrowers too.
  - name: reined
    per_minute: 5
    background: true
    site: {hosts: 90, latency_ms: 1300, links: 12, kb: 1}
    weight: 120
    actions: [{after: 7s, do: suspend}, {after: 11s, do: resume}, {after: 16s, do: patch, delay_ms: 1500}, {after: 23s, do: cancel}]
