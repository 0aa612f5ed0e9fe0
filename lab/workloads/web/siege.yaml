about: many hostile crawls of each kind on two workers, some wide enough to be borrowed
warmup: 10s
duration: 50s
drain: 1m
cluster: {workers: 2}
tenants: {count: 5}
watch: {status: 500ms, partitions: 5s, sample: 0.3}
judge: {memory: true, share_30s: 0.90}

groups:
  - name: neighbour
    count: 8
    background: true
    site: {hosts: 10, latency_ms: 200..800}
    connections: 4
    weight: 2..10
  - name: small
    per_minute: 120
    at: 10s
    site: {pages: zipf 3..60, latency_ms: 20..100}
    delay_ms: 50
  - name: large # its pages need the lane that the hostile ones crowd
    per_minute: 20
    at: 10s
    site: {pages: 4, kb: 900, latency_ms: 100}
    delay_ms: 50

  - {name: drip, count: 2, at: 10s, background: true, site: {kind: drip, pages: 200}, connections: 64}
  - {name: bomb, count: 6, at: 10s, background: true, site: {kind: bomb, pages: 200}, connections: 32}
  - {name: huge, count: 2, at: 10s, background: true, site: {kind: huge, pages: 4, kb: 300000}, connections: 4}
  - {name: headers, count: 4, at: 10s, background: true, site: {kind: headers, pages: 64}, connections: 32}
  - {name: million, count: 6, at: 10s, background: true, site: {kind: million, pages: 8, latency_ms: 20}, connections: 8, max_pages: 200}
  - {name: swelling, count: 4, at: 10s, background: true, site: {kind: swelling, pages: 64, latency_ms: 20}, connections: 64, max_pages: 200}
  - {name: robots, count: 12, at: 10s, background: true, site: {hosts: 5000, pages: 1, robots_kb: 500, latency_ms: 200}}
  - {name: hosts, count: 1, at: 10s, background: true, site: {hosts: 1000000, pages: 3, kb: 2, tls: 1, latency_ms: 100}, delay_ms: 10000}
  - name: patterns
    count: 2
    at: 10s
    background: true
    site: {kind: swelling, pages: 4}
    exclude: ['(.?){1000}#', '(x?){1000}#', '(.?.?){999}#']
