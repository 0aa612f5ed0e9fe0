about: uneven weights and latencies, more crawls than slots, and a crawl that is owed ten workers
warmup: 20s
duration: 6m
cluster: {coordinators: 3, workers: 24, slots: 16}
tenants: {count: 50}
watch: {status: 2s, partitions: 20s}
judge: {share_5m: 0.95, share_30s: 0.90, busy: 0.95}

groups:
  # Its weight is over two fifths of the whole, so it is owed ten workers or more.
  - name: heavy
    count: 1
    background: true
    site: {hosts: 400, latency_ms: 400, kb: 6}
    connections: 4
    weight: 1000
  - name: middling
    count: 20
    until: 5s
    background: true
    site: {hosts: 20, latency_ms: 20..1500, kb: 6}
    connections: 2
    weight: 5..60
  - name: slow
    count: 6
    background: true
    site: {hosts: 20, latency_ms: 3000..8000, kb: 6}
    connections: 8
    weight: 10..40
  # It needs a front page to find its other hosts, so it starts quickly and is slow from then on.
  - name: glacial
    count: 2
    background: true
    site: {hosts: 20, latency_ms: 100, slow_after_ms: 3000, slow_ms: 30000, kb: 6}
    connections: 8
    weight: 30
  - name: turning
    count: 2
    background: true
    site: {hosts: 20, latency_ms: 50, slow_after_ms: 150000, slow_ms: 8000, kb: 6}
    connections: 4
    weight: 30
  # More crawls than slots: each is owed a fraction of one.
  - name: crowd
    count: 450
    until: 10s
    background: true
    site: {latency_ms: 50..1000, kb: 6}
    connections: 2
  - name: promoted
    count: 1
    background: true
    site: {hosts: 40, latency_ms: 200, kb: 6}
    connections: 2
    weight: 5
    actions: [{after: 100s, do: patch, weight: 80}]
