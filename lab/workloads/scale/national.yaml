about: a national domain with dead and failing hosts, shared addresses, third parties and link farms is crawled to its end beside other crawls, and loses its holder twice
# It takes any size up to 50 million domains, which then need not end. The national target's:
#   --set groups.national.site.hosts=20000000 --set groups.national.site.pages=100000000 --set groups.national.background=true
warmup: 15s
duration: 2m
drain: 12m
dns: true
cluster: {coordinators: 3, workers: 6, slots: 128, env: [GOMAXPROCS=1]}
tenants: {count: 20}
watch: {status: 1s, partitions: 10s}
judge: {memory: true}

groups:
  # Each front page links to those of twenty other domains, and only the list says that they are in scope.
  - name: national
    count: 1
    at: 5s
    seed_list: true
    default_politeness: true
    site: {registry: [dead, erring, addresses, farms], hosts: 40000, pages: 40000, uneven: 1, third_parties: 1, kb: 2, links: 10, fresh: 3, latency_ms: 100}
    weight: 10
    host_patience_s: 120
    max_pages_per_domain: 50
  - name: medium
    count: 30
    until: 10s
    site: {pages: 100, latency_ms: 100..500, kb: 6}
    delay_ms: 1000
    weight: 1..10
  - name: small
    per_minute: 120
    at: 15s
    site: {pages: zipf 5..100, latency_ms: 20..200, kb: 6}
    delay_ms: 500

faults:
  - {at: 30s, do: kill, target: holder, group: national, disk: wipe, for: 10s}
  - {at: 90s, do: kill, target: holder, group: national, disk: wipe, for: 10s}
