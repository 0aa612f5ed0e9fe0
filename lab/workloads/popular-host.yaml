about: short crawls want two hosts for most of their time, while slow giants fill the slots
warmup: 20s
duration: 330s
drain: 60s
cluster: {coordinators: 1, workers: 24}
tenants: {count: 100}
watch: {status: 2s, partitions: 30s}
judge: {share_5m: 0.9}

groups:
  # These two groups are those of thousand, in proportion.
  - name: giant
    count: 2
    background: true
    site: {hosts: 2000, latency_ms: 400, slow_after_ms: 2000, slow_ms: 12000..20000}
    connections: 1
    weight: 10..100
  - name: steady
    count: 230
    until: 10s
    background: true
    site: {latency_ms: 200..2000}
    delay_ms: 4000..8000
    weight: 1..20
  # Each needs seven requests of 42 ms, with a rest of 100. That is 86% of the host.
  - name: popular
    per_minute: 52
    at: 20s
    sites: 1
    site: {pages: 6, latency_ms: 42}
    delay_ms: 100
    weight: 1..10
  # At the other host they need 70%, and two crawls stay throughout.
  - name: brief
    per_minute: 42
    at: 20s
    sites: 1
    site: {latency_ms: 42}
    max_pages: 6
    delay_ms: 100
    weight: 1..10
  - name: stayer
    count: 2
    background: true
    sites: 1
    pool: brief
    site: {latency_ms: 42}
    delay_ms: 100
    weight: 1..2
