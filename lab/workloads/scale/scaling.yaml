about: a hundredth of the design target's crawls on ten workers, at a page rate that lets one machine carry a thousand
# The series is --scale 1, 10, 30 and 100. Each worker has 10 crawls, gets 3 new ones a minute,
# and saves about 9 pages a second.
warmup: 30s
duration: 90s
drain: 90s
cluster: {coordinators: 3, workers: 10, racks: 4}
tenants: {count: 20}
watch: {status: 5s, partitions: 60s, list: 200ms, sample: 0.1}

groups:
  - name: steady
    count: 98
    until: 20s
    background: true
    site: {latency_ms: 50..1000}
    delay_ms: 500..1500
    weight: 1..20
  - name: small
    per_minute: 30
    at: 30s
    site: {pages: zipf 3..30, latency_ms: 20..200}
    delay_ms: 100..500
    weight: 1..10
