about: midnight on a small cluster, where 30,000 crawls of a page or two are submitted in 30 s, and most are queued at first
# It fits on four cores.
warmup: 90s
duration: 150s
drain: 100s
dns: true
cluster: {coordinators: 1, workers: 4}
tenants: {count: 400}
watch: {status: 30s, partitions: 5m, sample: 0.005}
judge: {all_start: 90s, starts: true}

groups:
  - {name: burst, count: 30000, until: 30s, default_politeness: true, site: &tiny {pages: 1..2, kb: 4, latency_ms: 20..200, server: 20..20000}}
  - {name: small, per_minute: 120, at: 30s, default_politeness: true, site: *tiny}
