about: workers, and then all nodes, are killed and started again at once, as a supervisor would
# With borrowers, which a successor has to wait for: --set groups.giant.count=4
warmup: 5s
duration: 65s
cluster: {coordinators: 3, workers: 4, env: [GOMAXPROCS=1]}
store: {metered: true}

groups:
  - name: steady
    count: 60
    until: 3s
    background: true
    site: {latency_ms: 50..500}
    delay_ms: 500
  - name: giant
    count: 0
    background: true
    site: {hosts: 150, latency_ms: 1000..2000, kb: 6}
    connections: 1
    weight: 100
  - name: small
    per_minute: 300
    at: 5s
    site: {pages: zipf 3..20, latency_ms: 20..200}
    delay_ms: 200

faults:
  - {at: 10s, do: kill, target: holder, for: 100ms}
  - {at: 20s, do: kill, target: holder, for: 100ms}
  - {at: 30s, do: kill, target: all, for: 100ms}
  - {at: 48s, do: kill, target: all, for: 100ms}
