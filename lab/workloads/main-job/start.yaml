about: giants fill every slot while 300 crawls a minute arrive, and then 300 in one second
warmup: 10s
duration: 90s
cluster: {coordinators: 3, workers: 8}
tenants: {count: 100}
watch: {status: 500ms, partitions: 10s}
judge: {busy: 0.90}

groups:
  - name: giant
    count: 4
    background: true
    site: {hosts: 300, latency_ms: 200..2000, kb: 10}
    connections: 4
    weight: 1..20
  # Their requests hold slots for so long that a newcomer cannot wait for one to end.
  - name: tarpit
    count: 2
    background: true
    site: {hosts: 20, latency_ms: 100, slow_after_ms: 4000, slow_ms: 30000, kb: 10}
    connections: 16
    weight: 10
  - name: small
    per_minute: 300
    at: 10s
    until: 70s
    site: {pages: zipf 3..100, latency_ms: 20..200}
    delay_ms: 50
  - name: burst
    count: 300
    at: 85s
    until: 86s
    site: {pages: zipf 3..50, latency_ms: 20..200}
    delay_ms: 50
