about: ten new crawls a second for a minute, from a client that hedges; stalls.sh makes the faults
warmup: 5s
duration: 65s
drain: 60s
cluster: {coordinators: 3, workers: 12, racks: 4}
watch: {status: 1s, partitions: 2s, hedge: 500ms}

groups:
  - {name: steady, count: 60, until: 3s, background: true, site: {latency_ms: 150..800, links: 10, kb: 2}, delay_ms: 300..1200}
  - {name: small, count: 600, at: 5s, until: 65s, site: {pages: 3, latency_ms: 50, kb: 2}, delay_ms: 100, weight: 5}
