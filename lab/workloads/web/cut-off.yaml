about: workers that reach the cluster but no site; first one at a time, and then all of them
# With workers killed meanwhile:  --set random_faults.at=2s
# With ten minutes of trouble:    --set faults.3.for=10m --set duration=12m --set groups.arriving.per_minute=15
duration: 190s
drain: 15m
cluster: {coordinators: 3, workers: 3, slots: 32}
tenants: {count: 5}
watch: {status: 500ms, download: 2s}

groups:
  - {name: long, count: 9, delay_ms: 1000, site: {pages: 150, latency_ms: 50, kb: 4}}
  # It is owed more than one worker's slots, so it borrows from those that are cut off.
  - {name: wide, count: 1, weight: 100, site: {hosts: 80, pages: 150, latency_ms: 1000, kb: 2, links: 20}}
  - {name: arriving, per_minute: 60, delay_ms: 200, site: {pages: 5..30, hosts: 1..3, latency_ms: 20..100, kb: 4}}

faults:
  - {at: 0s, do: cut, target: w0, for: 30s}
  - {at: 45s, do: drop, target: holder, group: wide, for: 30s}
  - {at: 90s, do: drop, target: worker, count: 3, for: 30s}
  - {at: 150s, do: cut, target: worker, count: 3, for: 30s}
random_faults:
  at: 1h
  gap: 15s
  choices: [{do: kill, target: holder, for: 2s}]
