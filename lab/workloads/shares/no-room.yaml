about: small crawls arrive over slow giants on eight slots, where a short wait and busy slots exclude each other
warmup: 10s
duration: 70s
cluster: {workers: 2, slots: 4}
watch: {status: 500ms, partitions: 5s}

groups:
  - {name: giant, count: 2, background: true, site: {latency_ms: 900, kb: 4}, connections: 32}
  - {name: chain, per_minute: 20, at: 10s, site: {pages: 50..200, fresh: 1, latency_ms: 20..50, kb: 4}}
  - {name: small, per_minute: 20, at: 10s, site: {pages: 20..60, latency_ms: 20..100, kb: 4}, delay_ms: 100}
