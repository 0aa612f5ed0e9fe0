about: a lone coordinator comes back on an old disk, twice, while garbage is collected
duration: 50s
settle: 15s
cluster:
  workers: 3
  flags: [--gc-grace=3s, --gc-period=2s, --seal-size=1MiB, --seal-age=5s, --keep-ended=10s]
tenants: {count: 10}
watch: {status: 250ms, list: 500ms, download: 500ms}
judge: {collected: true}

groups:
  - {name: steady, count: 30, background: true, delay_ms: 100, site: {latency_ms: 50..200, kb: 6}}
  - {name: arriving, per_minute: 120, delay_ms: 100, site: {pages: zipf 10..100, latency_ms: 20..200, kb: 6}}

faults:
  - {at: 5s, do: snapshot, target: coordinator}
  - {at: 22s, do: kill, target: coordinator, disk: rollback, for: 1s}
  - {at: 40s, do: kill, target: coordinator, disk: rollback, for: 1s}
