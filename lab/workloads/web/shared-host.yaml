about: fifty crawls of one host, while a worker and the leader are killed
warmup: 10s
duration: 90s
cluster: {coordinators: 3, workers: 6}
tenants: {count: 10}
watch: {status: 1s, partitions: 2s}
judge: {turns: 0.85} # of 80 s, with both faults in them. shared-host-long holds five minutes to the promised 90%

groups:
  # The site answers 429 to anything bolder than one of these crawls alone.
  - name: rival
    count: 50
    until: 5s
    background: true
    sites: 1
    site: {latency_ms: 20, limit_connections: 2, limit_delay_ms: 20}
    connections: 2
    delay_ms: 20
    weight: 1..10
  # On another host, one crawl's huge delay must not hold up the others.
  - name: mixed
    count: 8
    background: true
    sites: 1
    site: {latency_ms: 20}
    connections: 1..3
    delay_ms: 20..60000
    weight: 1..10

faults:
  - {at: 25s, do: kill, target: holder, group: rival, disk: wipe, for: 10s}
  - {at: 50s, do: kill, target: leader, for: 10s}
