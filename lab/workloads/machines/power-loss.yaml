about: one machine with a folder store, for power losses
duration: 2m
drain: 2m
tenants: {count: 5}
watch: {status: 100ms, partitions: 1s, list: 500ms, download: 100ms}
groups:
  - {name: giant, count: 1, background: true, site: {hosts: 60, links: 200, latency_ms: 300, kb: 8}, weight: 20}
  - {name: steady, count: 30, until: 5s, background: true, site: {latency_ms: 50..200, links: 10, kb: 2}, delay_ms: 200}
  - {name: arriving, per_minute: 120, site: {pages: zipf 5..100, latency_ms: 20..100, redirects: 7, flaky: 23, links: 10, kb: 3}, delay_ms: 50}
