about: 2,000 crawls on 300 workers lose one worker, and then a rack with its disks
# It needs about 16 cores. --scale 0.1 fits a laptop.
# With a slow store: --set store.per_second=1500
# And with sealing under way when the rack goes: --set groups.ending.count=300
warmup: 30s
duration: 150s
cluster: {coordinators: 3, workers: 300, racks: 4, env: [GOMAXPROCS=1]}
store: {metered: true}
tenants: {count: 400}
watch: {status: 2s, partitions: 30s}
judge: {recovery: 3s, known: {recovery: {issue: 168, floor: 4.5s}}}

groups:
  # Each finds 30,000 URLs a second, so it has millions when the rack goes.
  - name: giant
    count: 12
    background: true
    site: {hosts: 300, links: 300, fresh: 150, latency_ms: 1000..2000}
    connections: 1
    weight: 10..100
  - name: steady
    count: 1988
    until: 25s
    background: true
    site: {latency_ms: 50..500}
    delay_ms: 500
    weight: 1..10
  - name: ending
    count: 0
    until: 1s
    background: true
    site: {latency_ms: 50..500}
    delay_ms: 500
    actions: [{after: 86s, do: cancel}]
  - name: small
    per_minute: 300
    at: 30s
    site: {pages: zipf 3..60, latency_ms: 20..200}
    delay_ms: 200

faults:
  - {at: 50s, do: kill, target: holder, group: giant, disk: wipe}
  - {at: 90s, do: kill, target: rack, group: giant, disk: wipe}
