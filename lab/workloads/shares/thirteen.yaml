about: thirteen crawls of one connection, which cannot be spread evenly over twelve slots
warmup: 10s
duration: 315s
cluster: {workers: 3, slots: 4}
watch: {status: 500ms, partitions: 5s}
judge: {share_5m: 0.95, busy: 0.95}

groups:
  - {name: single, count: 13, background: true, site: {latency_ms: 100, kb: 4}}
