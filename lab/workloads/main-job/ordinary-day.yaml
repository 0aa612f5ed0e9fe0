about: 400 tenants, 2,000 crawls at once, 300 new ones a minute and 5,000 pages a second, for ten minutes
# It saves about 25 GB. The design target is --scale 5 --set cluster.workers=200 on separate machines.
warmup: 60s
duration: 11m
drain: 3m
cluster: {coordinators: 3, workers: 300, racks: 4}
tenants: {count: 400}
watch: {status: 2s, partitions: 30s, download: 5s}
judge: {share_5m: 0.95}

groups:
  # Giants on slow hosts could fill all 19,200 slots, at about 3,000 pages a second.
  - name: giant
    count: 20
    until: 10s
    background: true
    site: {hosts: 2000, latency_ms: 100, slow_after_ms: 3000, slow_ms: 4000..9000}
    connections: 1
    weight: 1..100
  - name: steady
    count: 1900
    until: 45s
    background: true
    site: {latency_ms: 50..1000}
    delay_ms: 500..1500
    weight: 1..20
  - name: small
    per_minute: 270
    at: 60s
    site: {pages: zipf 5..100, latency_ms: 20..500}
    delay_ms: 250..1000
    weight: 1..10
  - name: popular
    per_minute: 30
    at: 60s
    sites: 50
    site: {pages: 10..30, latency_ms: 20..100}
    delay_ms: 100
    weight: 1..10
