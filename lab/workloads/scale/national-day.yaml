about: a national domain of 20 million seeds beside the ordinary day, for ten minutes
# It is for `lab load` on separate machines with FLEET_DNS, where the national crawl's holder is killed by other means.
warmup: 2m
duration: 10m
drain: 3m
dns: true
cluster: {coordinators: 3, workers: 300, racks: 4}
tenants: {count: 400}
watch: {status: 2s, partitions: 30s, sample: 0.02}
judge: {share_5m: 0.9}

groups:
  - name: national
    count: 1
    at: 5s
    background: true
    seed_list: true
    default_politeness: true
    site: {registry: [dead, erring, addresses, farms], hosts: 20000000, pages: 100000000, uneven: 1, third_parties: 1, latency_ms: 300}
    weight: 100
    max_pages_per_domain: 50
  - name: giant
    count: 20
    until: 10s
    background: true
    site: {hosts: 2000, latency_ms: 100, slow_after_ms: 3000, slow_ms: 4000..9000}
    weight: 1..30
  - {name: steady, count: 1900, until: 45s, background: true, site: {latency_ms: 50..1000}, delay_ms: 500..1500, weight: 1..20}
  - {name: small, per_minute: 270, at: 60s, site: {pages: zipf 5..100, latency_ms: 20..500}, delay_ms: 250..1000, weight: 1..10}
  - {name: popular, per_minute: 30, at: 60s, sites: 50, site: {pages: 10..30, latency_ms: 20..100}, delay_ms: 100, weight: 1..10}
