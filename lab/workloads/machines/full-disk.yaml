about: pages too large for memory, and a frontier that spills, for disks that fill
duration: 2m
drain: 3m
tenants: {count: 5}
watch: {status: 250ms, partitions: 1s, list: 500ms, download: 1s}
groups:
  - {name: giant, count: 4, background: true, site: {hosts: 40, links: 3000, latency_ms: 1000, kb: 200}, weight: 20}
  - {name: large, count: 14, background: true, site: {latency_ms: 200, links: 10, kb: 900}, delay_ms: 1000}
  - {name: finite, per_minute: 40, site: {pages: 3..12, latency_ms: 50, links: 10, kb: 700..1500}, delay_ms: 300}
  - {name: small, per_minute: 120, site: {pages: zipf 5..60, latency_ms: 20..100, links: 10, kb: 3}, delay_ms: 50}
