about: one tenant makes ten attacks on the others, beside an ordinary day in small
# --set only=NAME keeps one attack, and --set only=none gives the figures to compare with.
# --set tenants.attacker=lifted --set judge.turns=0 takes away its limits. It needs about eight cores.
warmup: 15s
duration: 330s
drain: 1m
dns: true
cluster: {workers: 4, flags: [--store-capacity=4GB]}
tenants: {count: 8, total_weight: 100, attacker: default}
watch: {status: 500ms, partitions: 10s, list: 5s, sample: 0.3}
judge: {share_5m: 0.95, turns: 0.9, memory: true}

groups:
  - {name: giant, count: 3, background: true, site: {hosts: 400, latency_ms: 800..1500, kb: 4}, weight: 5..20}
  - {name: steady, count: 30, until: 5s, background: true, site: {latency_ms: 50..1000, kb: 4}, delay_ms: 500..1500, weight: 1..20}
  - {name: small, per_minute: 240, at: 15s, site: {pages: zipf 5..40, latency_ms: 20..300, kb: 8}, delay_ms: 250..500, weight: 1..10}
  - {name: wanted, count: 2, sites: 1, background: true, site: {latency_ms: 50, kb: 4}}
  - {name: blocked, count: 1, background: true, site: {latency_ms: 50, kb: 4}}

  - {name: heavy-crawl, attacker: true, count: 1, at: 5s, background: true, site: {hosts: 2000, latency_ms: 1000, kb: 4}, weight: 1000}
  - {name: heavy-at-host, attacker: true, count: 1, at: 5s, background: true, pool: wanted, site: {latency_ms: 50, kb: 4}, weight: 1000}
  - {name: many-crawls, attacker: true, count: 1000, at: 18s, until: 28s, background: true, site: {latency_ms: 1000, kb: 4}, connections: 4}

# The order gives each attack its chance, since they use up the same tenant's places and calls.
attacks:
  - {name: dead-port, at: 8s, count: 4, group: blocked}
  - {name: crawl-delays, at: 8s, count: 2}
  - {name: large-patterns, at: 8s, count: 32}
  - {name: slow-patterns, at: 8s, count: 16}
  - {name: large-bodies, at: 8s, count: 1}
  - {name: seed-hosts, at: 15s, count: 260}
  - {name: idle-crawls, at: 18s, count: 4160}
  - {name: slow-parsing, at: 25s, count: 192}
