about: a tenth of thousand, whose workers have only one core for a minute; it needs three
# The workers need about 1.3 cores. For twice and four times what they get, use --scale 1.5 and --scale 3, with more cores.
# To starve the coordinators with them: --set 'faults=[{at: 30s, do: starve, target: all, for: 70s}]'
warmup: 45s
duration: 140s
drain: 60s
cluster: {coordinators: 3, workers: 100, racks: 4}
tenants: {count: 200}
watch: {status: 5s, partitions: 60s, list: 2s, sample: 0.05}

groups:
  - name: giant
    count: 10
    until: 5s
    background: true
    site: {hosts: 2000, latency_ms: 400, slow_after_ms: 2000, slow_ms: 12000..20000}
    connections: 1
    weight: 10..100
  - name: steady
    count: 960
    until: 20s
    background: true
    site: {latency_ms: 200..2000}
    delay_ms: 4000..8000
    weight: 1..20
  - name: small
    per_minute: 270
    at: 20s
    site: {pages: zipf 3..30, latency_ms: 20..500}
    delay_ms: 100..500
    weight: 1..10
  - name: popular
    per_minute: 30
    at: 20s
    sites: 50
    site: {pages: 3..10, latency_ms: 20..100}
    delay_ms: 100
    weight: 1..10

faults:
  - {at: 30s, do: starve, target: worker, count: 1000, for: 70s}
