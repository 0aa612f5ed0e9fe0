about: bold crawls of sites that answer 429 without Retry-After, while their holders are killed again and again
duration: 40s
drain: 5m
cluster: {workers: 3}

groups:
  - {name: limited, count: 30, connections: 4..16, site: {pages: 150, latency_ms: 20, kb: 4, limit_per_second: 4}}

random_faults: {at: 2s, gap: 5s, choices: [{do: kill, target: holder, for: 1s}]}
