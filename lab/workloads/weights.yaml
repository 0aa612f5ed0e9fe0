about: weights of 1, 3 and 10 on quick sites, where the heaviest needs every connection it has
warmup: 10s
duration: 70s
cluster: {workers: 3, slots: 4}
watch: {status: 500ms, partitions: 5s}
judge: {share_30s: 0.90, busy: 0.95}

groups:
  - {name: light, count: 1, background: true, site: {latency_ms: 20, kb: 4}, connections: 8, weight: 1}
  - {name: middling, count: 1, background: true, site: {latency_ms: 20, kb: 4}, connections: 8, weight: 3}
  - {name: heavy, count: 1, background: true, site: {latency_ms: 20, kb: 4}, connections: 8, weight: 10}
