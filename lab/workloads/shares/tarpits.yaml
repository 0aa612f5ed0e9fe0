about: sites that take 10 to 50 s beside sites that take 20 ms, on small workers
warmup: 10s
duration: 315s
cluster: {workers: 2, slots: 8}
watch: {status: 500ms, partitions: 5s}
judge: {share_5m: 0.95, share_30s: 0.90, busy: 0.95}

groups:
  - name: tarpit
    count: 2
    background: true
    site: {hosts: 10, latency_ms: 20, slow_after_ms: 2000, slow_ms: 10000..50000, kb: 4}
    connections: 16
  - {name: quick, count: 2, background: true, site: {latency_ms: 20, kb: 4}, connections: 16}
  - {name: single, count: 1, background: true, site: {latency_ms: 20, kb: 4}}
