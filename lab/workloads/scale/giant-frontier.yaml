about: one frontier grows to 80 million URLs on a one-core holder, beside 200 other crawls
# On one host:       --set groups.giant.site.hosts=1 --set groups.giant.connections=64 --set groups.giant.max_pages=200000
# Without the giant: --set groups.giant.count=0 --set faults=[]
warmup: 30s
duration: 20m
drain: 40m
cluster: {coordinators: 3, workers: 8, env: [GOMAXPROCS=1]}
tenants: {count: 20}
watch: {status: 1s, partitions: 10s}
judge: {memory: true, share_5m: 0.90}

groups:
  # Each page has 1,000 links of which 100 are new, so 800,000 pages make 80 million URLs.
  # Its few slots set its pace, at 320 pages a second. Then only neighbours' shares depend on CPU.
  - name: giant
    count: 1
    site: {hosts: 2000, links: 1000, kb: 80, latency_ms: 100}
    connections: 2
    max_slots: 32
    max_pages: 800000
  - name: medium
    count: 150
    until: 10s
    background: true
    site: {latency_ms: 100..1000, kb: 6}
    delay_ms: 1000
    weight: 1..10
  - name: small
    per_minute: 300
    at: 30s
    site: {pages: zipf 5..100, latency_ms: 20..200, kb: 6}
    delay_ms: 500

# At about a million URLs, and again when the frontier is large.
faults:
  - {at: 35s, do: kill, target: holder, group: giant, disk: wipe, for: 10s}
  - {at: 19m, do: kill, target: holder, group: giant, disk: wipe, for: 10s}
