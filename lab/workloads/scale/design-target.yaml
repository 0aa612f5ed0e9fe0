about: 1,000 workers, 10,000 crawls, 3,000 new ones a minute and 50,000 pages a second; a quarter of the workers is lost
# It is for `lab load` on separate machines, where the rack is killed by other means, and saves
# about 170 GB. On one machine, use `scaling --scale 100`.
warmup: 90s
duration: 8m
drain: 3m
cluster: {coordinators: 3, workers: 1000, racks: 4}
tenants: {count: 2000}
watch: {status: 5s, partitions: 60s, list: 200ms, sample: 0.01}
judge: {share_5m: 0.9}

groups:
  # Giants fill the 60,000 slots that the others leave, at about 44,000 pages a second.
  - name: giant
    count: 100
    until: 20s
    background: true
    site: {hosts: 2000, latency_ms: 100, slow_after_ms: 3000, slow_ms: 1000..1800}
    connections: 1
    weight: 10..100
  - name: steady
    count: 9600
    until: 60s
    background: true
    site: {latency_ms: 50..1000}
    delay_ms: 500..1500
    weight: 1..20
  - name: small
    per_minute: 2700
    at: 60s
    site: {pages: zipf 5..100, latency_ms: 20..500}
    delay_ms: 100..500
    weight: 1..10
  - name: popular
    per_minute: 300
    at: 60s
    sites: 500
    site: {pages: 3..10, latency_ms: 20..100} # any more, and the favourite site could not serve its crawls politely
    delay_ms: 100
    weight: 1..10

faults:
  - {at: 5m, do: kill, target: rack, group: giant, disk: wipe}
