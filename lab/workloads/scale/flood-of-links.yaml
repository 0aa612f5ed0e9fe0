about: a crawl finds 75,000 new URLs a second until max_frontier pauses it
# Faster than the sieve: --set groups.giant.max_slots=320
duration: 30s
drain: 15m
cluster: {coordinators: 3, workers: 8, env: [GOMAXPROCS=1]}
watch: {status: 500ms, partitions: 10s}
judge: {memory: true}

groups:
  # Each page has 1,000 links of which 100 are new, and 80 slots fetch about 750 pages a second.
  - name: giant
    count: 1
    site: {hosts: 2000, links: 1000, kb: 80, latency_ms: 100}
    connections: 2
    max_slots: 80
    max_frontier: 20000000
