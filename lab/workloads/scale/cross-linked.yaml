about: one crawl of many domains of uneven size, which link to each other, runs to its end on one-core workers
# The series is --set cluster.workers=1, 4 and 12. More workers must never save less, and the crawl must end within 5 s of its last page.
warmup: 5s
duration: 20s
drain: 3m
cluster: {coordinators: 1, workers: 12, env: [GOMAXPROCS=1]}
watch: {status: 500ms, partitions: 10s}

groups:
  # One seed in fifty redirects to a domain that is not listed, and to which other domains link.
  - name: giant
    count: 1
    seed_list: true
    site: {registry: [moved], hosts: 40000, pages: 4000, uneven: 1, kb: 2, links: 20, fresh: 3, latency_ms: 5}
    delay_ms: 0
    connections: 2
