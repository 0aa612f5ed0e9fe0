about: one crawl of 20 million seeds as fast as the cluster can go, beside small crawls; the aim is 25,000 pages a second
# It is for `lab load` on separate machines with FLEET_DNS. The web is that of national-day.
warmup: 2m
duration: 9m
drain: 2m
dns: true
cluster: {coordinators: 3, workers: 128, slots: 512, racks: 4}
tenants: {count: 100}
watch: {status: 2s, partitions: 30s, sample: 0.05}
judge: {share_5m: 0.9, starts: true, divided: true}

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
  - {name: steady, count: 200, until: 45s, background: true, site: {latency_ms: 50..1000}, delay_ms: 500..1500, weight: 1..20}
  - {name: small, per_minute: 270, at: 60s, site: {pages: zipf 5..100, latency_ms: 20..500}, delay_ms: 250..1000, weight: 1..10}
