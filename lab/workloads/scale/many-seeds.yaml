about: a crawl of 5 million seeds on as many hosts, beside 200 other crawls
# Without it: --set groups.listed.count=0 --set faults=[]
warmup: 15s
duration: 6m
drain: 2m
cluster: {coordinators: 3, workers: 8, env: [GOMAXPROCS=1]}
tenants: {count: 20}
watch: {status: 1s, partitions: 10s}
judge: {memory: true, share_5m: 0.90}

groups:
  # Each front page links to those of twenty other hosts, and only the list says that they are in scope.
  - name: listed
    count: 1
    at: 15s
    background: true
    seed_list: true
    site: {hosts: 5000000, pages: 20, kb: 8, latency_ms: 300}
    delay_ms: 1000
    max_pages_per_host: 10
  - name: medium
    count: 150
    until: 10s
    background: true
    site: {latency_ms: 100..1000, kb: 6}
    delay_ms: 1000
    weight: 1..10
  - name: small
    per_minute: 600
    at: 15s
    site: {pages: zipf 5..100, latency_ms: 20..200, kb: 6}
    delay_ms: 500

# While it reads its seeds, and after that.
faults:
  - {at: 70s, do: kill, target: holder, group: listed, disk: wipe, for: 10s}
  - {at: 330s, do: kill, target: holder, group: listed, disk: wipe, for: 10s}
