about: a heavy crawl that is owed all its connections, which fit on no one worker, beside giants that would take its slots
warmup: 15s
duration: 325s
cluster: {coordinators: 1, workers: 4, slots: 16}
watch: {status: 2s, partitions: 10s}
judge: {share_5m: 0.9, busy: 0.9}
groups:
  - {name: heavy, count: 1, background: true, site: {hosts: 30, latency_ms: 300..1200, links: 40, kb: 1}, delay_ms: 1..300, weight: 100}
  - {name: giant, count: 2, background: true, site: {hosts: 200, latency_ms: 600..4000, links: 20, kb: 1}, weight: 2..9}
  - {name: small, count: 16, until: 5s, background: true, site: {latency_ms: 100..1000, links: 10, kb: 1}, delay_ms: 1000, weight: 1..4}
