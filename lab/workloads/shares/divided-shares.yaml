about: a crawl of many domains has work in all its parts, and gets no more and no less than crawls that have work in one
warmup: 10s
duration: 80s
drain: 10s
cluster: {coordinators: 1, workers: 6, slots: 32, env: [FAIRSHARE_TEST_PARTS=5]}
watch: {status: 1s, partitions: 5s}
judge: {divided: true, share_30s: 0.85, busy: 0.9, starts: true}

groups:
  - {name: broad, count: 1, background: true, seed_list: true, weight: 3, site: {registry: [domains], hosts: 400, links: 20, latency_ms: 500, kb: 2}}
  - {name: deep, count: 2, background: true, weight: 1..4, site: {hosts: 400, links: 20, latency_ms: 500, kb: 2}}
  - {name: small, per_minute: 60, delay_ms: 100, site: {pages: 5..30, latency_ms: 50, kb: 2}}
