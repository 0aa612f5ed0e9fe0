about: a quick crawl and a heavy one beside a slow one, on one worker
warmup: 5s
duration: 40s
cluster: {workers: 1, slots: 32}
judge: {share_30s: 0.80}

groups:
  - {name: quick, count: 1, background: true, site: {hosts: 20, latency_ms: 100, kb: 6}, connections: 4}
  - {name: heavy, count: 1, background: true, site: {hosts: 20, latency_ms: 500, kb: 6}, connections: 4, weight: 2}
  - {name: slow, count: 1, background: true, site: {hosts: 20, latency_ms: 1500, kb: 6}, connections: 4}
