about: one, two and all three coordinators come back on old, empty and mixed disks, while garbage is collected
duration: 200s
drain: 3m
settle: 20s
cluster:
  coordinators: 3
  workers: 4
  flags: [--gc-grace=3s, --gc-period=2s, --seal-size=1MiB, --seal-age=5s, --keep-ended=10s]
tenants: {count: 10}
watch: {status: 250ms, list: 500ms, download: 500ms}
judge: {collected: true}

groups:
  - {name: giant, count: 1, background: true, connections: 2, weight: 20, site: {hosts: 100, links: 200, latency_ms: 1500, kb: 8}}
  - {name: steady, count: 30, background: true, delay_ms: 300, site: {latency_ms: 50..200, kb: 6}}
  - {name: arriving, per_minute: 120, delay_ms: 100, site: {pages: zipf 10..300, latency_ms: 20..200, redirects: 11, private: 17, flaky: 29, kb: 6}}
  - name: steered
    per_minute: 20
    delay_ms: 100
    site: {pages: 100, latency_ms: 50, kb: 6}
    actions: [{after: 3s, do: suspend}, {after: 15s, do: resume}]

faults:
  - {at: 8s, do: snapshot, target: coordinator, count: 3}
  - {at: 20s, do: kill, target: leader, disk: rollback, for: 2s}
  - {at: 30s, do: kill, target: leader, disk: wipe, for: 2s}
  - {at: 45s, do: kill, target: coordinator, count: 2, disk: rollback, for: 2s}
  - {at: 65s, do: kill, target: coordinator, count: 3, disk: rollback, for: 2s}
  - {at: 80s, do: snapshot, target: coordinator, count: 3}
  - {at: 90s, do: kill, target: coordinator, count: 2, disk: wipe, for: 2s}
  - {at: 110s, do: kill, target: coordinator, count: 3, disk: rollback rollback wipe, for: 2s}
  - {at: 130s, do: kill, target: coordinator, count: 3, disk: rollback wipe wipe, for: 2s}
  - {at: 150s, do: kill, target: coordinator, count: 3, disk: wipe, for: 2s}
  - {at: 156s, do: restore, target: coordinator}
  # These disks are from before the restore, and no worker remembers anything.
  - {at: 175s, do: kill, target: worker, count: 4, disk: wipe, for: 2s}
  - {at: 175s, do: kill, target: coordinator, count: 3, disk: rollback, for: 2s}
