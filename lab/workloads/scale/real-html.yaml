about: the cost of real pages - Debian's python3.11-doc, crawled as 40 separate sites
duration: 1s
drain: 10m
settle: 5s
folder: /usr/share/doc/python3.11/html
cluster: {workers: 4, env: [GOMAXPROCS=1]}
watch: {status: 1s, partitions: 10s, list: 10s}

groups:
  - name: docs
    count: 40
    site: {kind: folder}
    connections: 4
