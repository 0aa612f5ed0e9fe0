about: what the store is asked to do - many polite crawls, a few giants, and small ones that come and go
duration: 60s
settle: 15s # so that sealing is paid for
cluster: {workers: 4, slots: 128, env: [GOMAXPROCS=1]}
tenants: {count: 40}
watch: {status: 2s, partitions: 30s}

groups:
  - name: giant
    count: 3
    site: {hosts: 50, pages: 200, latency_ms: 100..300}
    connections: 2
  - name: polite
    count: 200
    until: 5s
    site: {pages: 50, latency_ms: 50..300}
    delay_ms: 500..1000
  - name: small
    per_minute: 60
    site: {pages: zipf 5..50, latency_ms: 20..200}
    delay_ms: 250
