about: what the store holds beside the archives - about a hundredth of the design target, with giants on every worker
duration: 9m
cluster: {workers: 12, flags: [--commit-interval=2s]} # the round of 10,000 crawls
tenants: {count: 20}
watch: {status: 5s, partitions: 60s, sample: 0.2}

groups:
  - name: giant
    count: 3
    background: true
    site: {hosts: 2000, latency_ms: 100, slow_after_ms: 3000, slow_ms: 1000..1800}
    connections: 1
    weight: 10..100
  - name: steady
    count: 115
    until: 20s
    background: true
    site: {latency_ms: 50..1000}
    delay_ms: 500..1500
    weight: 1..20
  - name: small
    per_minute: 32
    site: {pages: zipf 5..100, latency_ms: 20..500}
    delay_ms: 100..500
    weight: 1..10
