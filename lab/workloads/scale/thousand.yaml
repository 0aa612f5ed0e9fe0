about: the design target at a page rate that one machine of 32 cores can carry; a quarter of the workers is lost
# Workers, slots, crawls and arrivals are those of design-target. The sites are slower and the rests longer.
warmup: 90s
duration: 400s
drain: 90s
cluster: {coordinators: 3, workers: 1000, racks: 4}
tenants: {count: 2000}
watch: {status: 5s, partitions: 60s, list: 200ms, sample: 0.1}
judge: {share_5m: 0.9}

groups:
  # Giants fill the 62,000 slots that the others leave, at about 4,000 pages a second.
  - name: giant
    count: 100
    until: 20s
    background: true
    site: {hosts: 2000, latency_ms: 400, slow_after_ms: 2000, slow_ms: 12000..20000}
    connections: 1
    weight: 10..100
  - name: steady
    count: 9600
    until: 60s
    background: true
    site: {latency_ms: 200..2000}
    delay_ms: 4000..8000
    weight: 1..20
  - name: small
    per_minute: 2700
    at: 60s
    site: {pages: zipf 3..30, latency_ms: 20..500}
    delay_ms: 100..500
    weight: 1..10
  - name: popular
    per_minute: 300
    at: 60s
    sites: 500
    site: {pages: 3..10, latency_ms: 20..100}
    delay_ms: 100
    weight: 1..10

faults:
  - {at: 5m, do: kill, target: rack, group: giant, disk: wipe}
