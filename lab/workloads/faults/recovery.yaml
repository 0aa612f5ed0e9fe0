about: crawls save again within 7 s of losing their holder, their rack, and their rack together with the leader
warmup: 5s
duration: 65s
cluster: {coordinators: 3, workers: 8, racks: 4}
watch: {status: 1s, partitions: 1s}
judge: {recovery: 7s}

groups:
  - name: steady
    count: 200
    until: 4s
    background: true
    site: {latency_ms: 50..500}
    delay_ms: 500
    weight: 1..10

faults:
  - {at: 10s, do: kill, target: rack, group: steady, disk: wipe, for: 10s}
  - {at: 30s, do: freeze, target: holder, group: steady, for: 10s}
  - {at: 50s, do: kill, target: rack, group: steady, disk: wipe, for: 10s}
  - {at: 50s, do: kill, target: leader, for: 10s}
