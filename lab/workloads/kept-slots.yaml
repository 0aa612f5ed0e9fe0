about: two polite crawls and a chain of pages that last, beside slow giants on eight slots
warmup: 10s
duration: 312s
cluster: {workers: 2, slots: 4}
watch: {status: 1s, partitions: 10s}
judge: {share_5m: 0.90, busy: 0.90}

groups:
  - {name: giant, count: 2, background: true, site: {latency_ms: 900, kb: 4}, connections: 32}
  - {name: chain, count: 1, background: true, at: 10s, site: {fresh: 1, latency_ms: 30, kb: 4}}
  - {name: polite, count: 2, background: true, at: 10s, site: {latency_ms: 50, kb: 4}, delay_ms: 100}
