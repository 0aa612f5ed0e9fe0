about: repeating, scheduled and rendered crawls, while one tenant attacks through the API, its sites and their scripts, and then nodes fail too
warmup: 15s
duration: 6m
drain: 5m
dns: true
cluster: {coordinators: 3, workers: 3, slots: 40, renderers: 1, browsers: 3, flags: [--store-capacity=2GB]}
tenants: {count: 7, total_weight: 50, attacker: default}
watch: {status: 1s, partitions: 5s, list: 5s, download: 3s, hedge: 500ms, outputs: 0.2, webhooks: true}
judge: {share_5m: 0.90, starts: true, memory: true}

groups:
  - {name: giant, count: 2, background: true, site: {hosts: 200, latency_ms: 1500..2500, kb: 3}, weight: 5..20}
  - {name: steady, count: 20, until: 5s, background: true, site: {latency_ms: 50..1000, kb: 3}, delay_ms: 500..1500, weight: 1..20}
  - {name: small, per_minute: 50, at: 15s, delay_ms: 250..500, site: &real {pages: 4..40, third_parties: 1, tls: 1, encoding: 1, latency_ms: 20..300, kb: 4}}
  - {name: blocked, count: 1, background: true, site: {latency_ms: 50, kb: 3}, delay_ms: 100}
  - {name: wanted, count: 1, sites: 1, background: true, site: {latency_ms: 100, kb: 3}, delay_ms: 100}
  - {name: built, per_minute: 2, delay_ms: 200, site: {pages: 4..10, built: 2, fresh: 2, links: 10, kb: 3, latency_ms: 50}}
  - {name: weekly, per_minute: 5, until: 5m, then: [dedup], delay_ms: 300, site: {<<: *real, changing: 3}}
  - {name: listed, per_minute: 2, seed_list: true, late_seeds: 3s, delay_ms: 700, site: {hosts: 6..30, pages: 10, latency_ms: 100, kb: 2}}
  - {name: scheduled, count: 6, until: 50s, runs: 5, delay_ms: 300, site: {<<: *real, changing: 4}}

  - {name: heavy-crawl, attacker: true, count: 1, at: 5s, background: true, site: {hosts: 1000, latency_ms: 1500, kb: 3}, weight: 1000}
  - {name: heavy-at-host, attacker: true, count: 1, at: 5s, background: true, pool: wanted, site: {latency_ms: 100, kb: 3}, delay_ms: 100, weight: 1000}
  - {name: spin, attacker: true, count: 2, until: 3m, background: true, site: {kind: spin, pages: 3}}
  - {name: hoard, attacker: true, count: 1, at: 3s, background: true, site: {kind: hoard, pages: 3}}
  - {name: bomb, attacker: true, count: 2, at: 4s, background: true, site: {kind: bomb, pages: 16}, connections: 16}
  - {name: drip, attacker: true, count: 3, at: 4s, background: true, site: {kind: drip, pages: 64}, connections: 64}
  - {name: million, attacker: true, count: 1, at: 4s, background: true, site: {kind: million, pages: 4, latency_ms: 200}, connections: 2, max_pages: 300}

attacks:
  - {name: dead-port, at: 8s, count: 4, group: blocked}
  - {name: crawl-delays, at: 8s, count: 1}
  - {name: large-patterns, at: 20s, count: 32}
  - {name: slow-patterns, at: 40s, count: 16}
  - {name: seed-hosts, at: 70s, count: 40}
  - {name: idle-crawls, at: 100s, count: 1500}
  - {name: slow-parsing, at: 130s, count: 96}

# Together they cost far less than the 25 s that the third promise allows for.
faults:
  - {at: 200s, do: kill, target: holder, group: giant, disk: wipe, for: 2s}
  - {at: 260s, do: kill, target: leader, for: 3s}
  - {at: 320s, do: kill, target: renderer, for: 3s}
