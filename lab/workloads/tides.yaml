about: crawls come in bursts and change their weights, on a full cluster where a few are owed many workers
warmup: 15s
duration: 345s
seed: 31337
cluster: {coordinators: 3, workers: 9, racks: 3, slots: 11}
tenants: {count: 17}
watch: {status: 1s, partitions: 5s, download: 3s, dashboards: 2, exports: 1}
judge: {share_5m: 0.9, busy: 0.9, memory: true}

groups:
  # One host and 64 connections: what it is owed lies on five workers or more, and then on one.
  - name: deep
    count: 1
    background: true
    site: {latency_ms: 450, links: 20, kb: 2}
    connections: 64
    weight: 600
    actions: [{after: 90s, do: patch, weight: 20}, {after: 170s, do: patch, weight: 1000}, {after: 250s, do: patch, max_slots: 5}]
  - name: rising
    count: 2
    background: true
    site: {hosts: 90, tls: 1, latency_ms: 250..1300, links: 30, kb: 3}
    weight: 3
    actions: [{after: 60s, do: patch, weight: 300}, {after: 200s, do: patch, weight: 9}]
  - {name: souring, count: 3, background: true, site: {hosts: 12, latency_ms: 60, slow_after_ms: 40000..200000, slow_ms: 6001..15000, links: 10, kb: 2}, connections: 2, weight: 10..70}
  - {name: crumbs, count: 120, until: 10s, background: true, site: {latency_ms: 80..700, links: 10, kb: 1}, delay_ms: 1..1500, weight: 1..3}
  - name: napping
    count: 10
    until: 10s
    background: true
    site: {hosts: 5, latency_ms: 300, links: 10, kb: 1}
    weight: 25
    actions: [{after: 45s, do: suspend}, {after: 100s, do: resume}, {after: 210s, do: suspend}, {after: 214s, do: resume}]
  - {name: burst, count: 250, at: 75s, until: 76s, site: {pages: zipf 1..12, latency_ms: 20..200, kb: 2}, delay_ms: 100}
  - {name: flood, count: 400, at: 230s, until: 235s, site: {pages: zipf 1..8, latency_ms: 10..90, tls: 1, images: 2, kb: 2}, delay_ms: 1..300, weight: 1..50}
  - {name: headline, count: 30, at: 150s, until: 153s, sites: 1, site: {pages: 10, latency_ms: 30, kb: 2}, connections: 1..4, delay_ms: 50..200, weight: 1..20}
  - {name: trickle, per_minute: 30, at: 15s, site: {pages: zipf 2..60, latency_ms: 20..300, redirects: 6, kb: 3}, delay_ms: 200}
