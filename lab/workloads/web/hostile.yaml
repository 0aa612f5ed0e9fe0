about: every kind of hostile site at once, beside ordinary crawls
warmup: 10s
duration: 60s
drain: 3m
cluster: {workers: 3}
tenants: {count: 5}
watch: {status: 500ms, partitions: 5s}
judge: {memory: true, share_30s: 0.90}

groups:
  - name: neighbour
    count: 12
    background: true
    site: {hosts: 10, latency_ms: 200..800}
    connections: 4
    weight: 1..10
  - name: small
    per_minute: 120
    at: 10s
    site: {pages: zipf 3..60, latency_ms: 20..100}
    delay_ms: 50

  # Each of these must come to an end by itself. See web.Kind for what the sites do.
  # A tarpit looks like a site that is down, and by default a crawl would wait an hour for it.
  - {name: tarpit, count: 2, at: 10s, site: {kind: tarpit, pages: 16}, connections: 16, fetch_timeout_ms: 10000, host_patience_s: 60}
  - {name: drip, count: 2, at: 10s, site: {kind: drip, pages: 16}, connections: 16, fetch_timeout_ms: 20000}
  - {name: endless, count: 1, at: 10s, site: {kind: endless, pages: 4}, connections: 4, max_body_bytes: 200000000}
  - {name: bomb, count: 2, at: 10s, site: {kind: bomb, pages: 16}, connections: 16}
  - {name: huge, count: 1, at: 10s, site: {kind: huge, pages: 1, kb: 1048000}}
  - {name: headers, count: 1, at: 10s, site: {kind: headers, pages: 8}, connections: 8}
  - {name: million, count: 2, at: 10s, site: {kind: million, pages: 4, latency_ms: 20}, connections: 4, max_pages: 500}
  - {name: loop, count: 1, at: 10s, site: {kind: loop, pages: 6, latency_ms: 10}}
  - {name: calendar, count: 1, at: 10s, site: {kind: calendar, latency_ms: 10}, connections: 4, max_pages: 3000}
  - {name: params, count: 1, at: 10s, site: {kind: params, latency_ms: 10}, connections: 4, max_pages: 3000}
  - {name: broken, count: 1, at: 10s, site: {kind: broken, pages: 20}, connections: 4, fetch_timeout_ms: 10000}
  - {name: badtls, count: 1, at: 10s, site: {kind: badtls}}
