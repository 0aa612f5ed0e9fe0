about: the 2,000 crawls and 300 workers of rack, with small pages, for faults that are made by other means
# See "On separate machines" in lab/README.md, and journal/runs/failing-parts.md for the faults.
seed: 6029
warmup: 40s
duration: 280s
drain: 90s
cluster: {coordinators: 3, workers: 300, racks: 4}
tenants: {count: 400}
watch: {status: 800ms, partitions: 6s, download: 1s}

groups:
  # Each finds 8,000 URLs a second.
  - {name: giant, count: 12, until: 6s, background: true, site: {hosts: 300, links: 80, fresh: 40, latency_ms: 1000..2000, kb: 6}, weight: 10..100}
  - {name: steady, count: 1988, until: 30s, background: true, site: {latency_ms: 50..500, links: 12, kb: 2}, delay_ms: 500, weight: 1..10}
  - {name: small, per_minute: 300, at: 35s, site: {pages: zipf 3..60, latency_ms: 20..200, links: 12, kb: 2}, delay_ms: 200}
