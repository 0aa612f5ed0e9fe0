about: polite crawls and a chain of pages beside a giant, on one worker of four slots
warmup: 10s
duration: 70s
cluster: {workers: 1, slots: 4}
watch: {status: 500ms, partitions: 5s}
judge: {share_30s: 0.90, busy: 0.95}

groups:
  - {name: giant, count: 1, background: true, site: {hosts: 20, latency_ms: 200, kb: 4}, connections: 4}
  - {name: chain, count: 1, background: true, site: {fresh: 1, latency_ms: 30, kb: 4}}
  - {name: polite, count: 2, background: true, site: {latency_ms: 50, kb: 4}, delay_ms: 100}
