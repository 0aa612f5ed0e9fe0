about: saved pages per CPU-second, on standard pages with nothing to wait for
duration: 1s
drain: 10m
settle: 5s # so that sealing is paid for
cluster: {workers: 4, env: [GOMAXPROCS=1]}
watch: {status: 1s, partitions: 10s, list: 10s}

# About 200,000 pages, or 1.5 GB of archives. Slot-time is next to nothing here, so shares mean nothing.
# Over HTTPS: --set groups.large.site.tls=1 --set groups.medium.site.tls=1
groups:
  - name: large
    count: 4
    site: {hosts: 50, pages: 6000, uneven: 1}
    connections: 4
  - name: medium
    count: 100
    until: 1s
    site: {pages: zipf 200..20000}
    connections: 2..8
