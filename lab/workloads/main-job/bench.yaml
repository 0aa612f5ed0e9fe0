about: the main job in a minute - start, stretch, recovery, worst share and cost
warmup: 8s
duration: 65s
cluster: {coordinators: 3, workers: 8}
tenants: {count: 40}
watch: {status: 500ms, partitions: 5s}

groups:
  # Together they could fill every slot several times over.
  - name: giant
    count: 6
    background: true
    site: {hosts: 200, latency_ms: 100..600}
    connections: 4
    weight: 1..30
  - name: steady
    count: 60
    until: 3s
    background: true
    site: {hosts: 1..6, latency_ms: 50..1000}
    connections: 1..3
    delay_ms: 100..500
    weight: 1..100
  # A library's crawl, for whose wait the system exists.
  - name: small
    per_minute: 300
    at: 8s
    site: {pages: zipf 3..100, latency_ms: 20..200}
    delay_ms: 50
    weight: 1..10
  - name: popular
    per_minute: 30
    at: 8s
    sites: 5
    site: {pages: 20, latency_ms: 30}
    delay_ms: 50
    weight: 1..10

# This comes once the small crawls are done, so that their waits are those of a healthy cluster.
faults:
  - {at: 75s, do: kill, target: holder, group: steady, disk: wipe, for: 10s}
