about: every worker dies, and one comes back five seconds before the others
warmup: 45s
duration: 350s
judge: {share_5m: 0.9}
cluster: {coordinators: 1, workers: 8, racks: 4, slots: 32}
watch: {status: 2s, partitions: 5s}
groups:
  - {name: giant, count: 4, background: true, site: {hosts: 200, links: 40, latency_ms: 1000, kb: 4}, weight: 10..100}
  - {name: steady, count: 300, until: 5s, background: true, site: {latency_ms: 200..600, links: 10, kb: 2}, delay_ms: 800, weight: 5..10}
  - {name: small, per_minute: 120, at: 45s, site: {pages: zipf 3..30, latency_ms: 20..200, kb: 2}, delay_ms: 100}
faults:
  - {at: 10s, do: kill, target: w0, for: 5s}
  - {at: 10s, do: kill, target: worker, count: 7, for: 10s}
