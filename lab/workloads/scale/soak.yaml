about: 20,000 crawls come and go
warmup: 10s
duration: 10m
settle: 2m # for sealing and garbage collection, before the store is measured
cluster: {coordinators: 3, workers: 8}
tenants: {count: 200}
watch: {status: 1s, partitions: 10s, download: 1s}
judge: {memory: true}

groups:
  - name: small
    per_minute: 2000
    site: {pages: zipf 3..200, latency_ms: 20..100, kb: 10}
    delay_ms: 50
    weight: 1..10
