about: shares and starts on a full cluster of odd sizes, with crawls of very different latencies and weights
warmup: 20s
duration: 340s
seed: 90210
cluster: {coordinators: 3, workers: 7, racks: 3, slots: 37}
tenants: {count: 30}
watch: {status: 1s, partitions: 5s, download: 2s}
judge: {share_5m: 0.9, busy: 0.9, memory: true}

groups:
  - {name: whale, count: 1, background: true, site: {hosts: 400, links: 60, latency_ms: 700, kb: 4}, weight: 333}
  - {name: slow, count: 5, background: true, site: {hosts: 30, latency_ms: 3000..9000, kb: 4}, connections: 2, weight: 7..60}
  - {name: quick, count: 5, background: true, site: {hosts: 8, latency_ms: 40..90, links: 10, kb: 2}, connections: 3, weight: 1..13}
  - {name: polite, count: 60, until: 15s, background: true, site: {hosts: 1..4, latency_ms: 100..900, links: 10, kb: 2}, delay_ms: 200..2000, weight: 1..5}
  - {name: capped, count: 3, background: true, site: {hosts: 50, latency_ms: 400, links: 20, kb: 2}, weight: 900, max_slots: 3..11}
  - {name: small, per_minute: 150, at: 20s, site: {pages: zipf 2..40, latency_ms: 10..400, redirects: 5, images: 3, kb: 3}, delay_ms: 50..500}
