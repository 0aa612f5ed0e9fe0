about: how fast one crawl with plenty of hosts can go on one-core workers
warmup: 10s
duration: 40s
cluster: {coordinators: 1, workers: 16, env: [GOMAXPROCS=1]}
watch: {status: 500ms, partitions: 10s}

groups:
  - name: giant
    count: 1
    background: true
    site: {hosts: 5000, latency_ms: 50}
    connections: 2
