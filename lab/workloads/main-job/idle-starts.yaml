about: tiny crawls arrive at an idle cluster, on sites with names and addresses; slow-starts.sh adds delays
warmup: 3s
duration: 25s
drain: 10s
dns: true
cluster: {coordinators: 3, workers: 3}
tenants: {count: 20}
watch: {status: 2s, partitions: 60s, sample: 0.1}
judge: {starts: true}

groups:
  - {name: small, per_minute: 900, delay_ms: 100, site: {pages: 2, kb: 2, latency_ms: 20}}
