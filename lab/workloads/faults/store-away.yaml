about: the store refuses for a minute and later is silent for one, while crawls start, stop and are watched
duration: 170s
cluster: {coordinators: 3, workers: 3}
tenants: {count: 10}
watch: {status: 500ms, download: 2s}

groups:
  - {name: steady, count: 30, background: true, delay_ms: 500, site: {latency_ms: 50..200, kb: 6}}
  - {name: arriving, per_minute: 60, delay_ms: 200, site: {pages: zipf 5..100, latency_ms: 20..200, kb: 6}}
  - name: steered
    per_minute: 30
    delay_ms: 200
    site: {pages: 100, latency_ms: 50, kb: 6}
    actions: [{after: 3s, do: suspend}, {after: 7s, do: resume}, {after: 12s, do: cancel}]

faults:
  - {at: 10s, do: cut, target: store, for: 60s}
  - {at: 100s, do: drop, target: store, for: 60s}
