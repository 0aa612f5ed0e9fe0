about: the web of cross-linked with enough domains for its crawl to begin divided
# Compare --set cluster.workers=4 and 12, each with a core for every worker. Each of the twelve should save 75% of what each of the four does.
warmup: 5s
duration: 20s
drain: 5m
cluster: {coordinators: 1, workers: 12, env: [GOMAXPROCS=1]}
watch: {status: 500ms, partitions: 2s}
judge: {divided: true}

groups:
  - name: giant
    count: 1
    seed_list: true
    site: {registry: [moved], hosts: 110000, pages: 4000, uneven: 1, kb: 2, links: 20, fresh: 3, latency_ms: 5}
    delay_ms: 0
    connections: 2
