about: crawls take turns at two hosts, beside a giant on eight slots
warmup: 10s
duration: 315s
cluster: {workers: 2, slots: 4}
watch: {status: 500ms, partitions: 5s}
judge: {share_5m: 0.90, busy: 0.90}

groups:
  - {name: giant, count: 1, background: true, site: {latency_ms: 300, kb: 4}, connections: 32}
  - {name: resting, count: 6, background: true, sites: 1, site: {latency_ms: 50, kb: 4}, delay_ms: 50, weight: 1..4}
  - {name: restless, count: 3, background: true, sites: 1, site: {latency_ms: 50, kb: 4}, connections: 2, weight: 1..4}
