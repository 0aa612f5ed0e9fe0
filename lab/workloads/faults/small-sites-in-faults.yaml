about: small and chain-shaped sites in trouble, while the store, the workers' routes and the coordinators' disks fail as well
duration: 170s
drain: 8m
settle: 10s
cluster:
  coordinators: 3
  workers: 4
  slots: 48
  flags: [--gc-grace=3s, --gc-period=2s, --seal-size=1MiB, --seal-age=5s, --keep-ended=10s]
tenants: {count: 8}
watch: {status: 500ms, list: 1s, download: 500ms}
judge: {collected: true}

groups:
  - {name: giant, count: 1, background: true, connections: 2, weight: 20, site: {hosts: 60, links: 100, latency_ms: 1500, kb: 4}}
  - {name: chains, per_minute: 40, delay_ms: 1000, site: {pages: 3..15, links: 2, fresh: 1, kb: 2, latency_ms: 20, trouble: 503, trouble_after_s: 1..8, trouble_for_s: 5..50}}
  - {name: tiny, per_minute: 40, delay_ms: 1000, site: {pages: 1..4, tls: 1, kb: 2, latency_ms: 20, trouble: resets, trouble_after_s: 1..3, trouble_for_s: 5..50}}
  - {name: limited, per_minute: 15, connections: 1..16, site: {pages: 5..40, kb: 2, latency_ms: 10, limit_per_second: 1..3}}
  - name: steered
    per_minute: 30
    delay_ms: 500
    site: {pages: 20, redirects: 5, flaky: 7, kb: 2, latency_ms: 50, trouble: 500, trouble_after_s: 2..6, trouble_for_s: 20}
    actions: [{after: 4s, do: suspend}, {after: 6s, do: resume}, {after: 12s, do: suspend}, {after: 20s, do: resume}]

faults:
  - {at: 6s, do: snapshot, target: coordinator, count: 3}
  - {at: 15s, do: drop, target: store, for: 25s}
  - {at: 20s, do: kill, target: leader, disk: wipe, for: 2s}
  - {at: 25s, do: kill, target: holder, disk: wipe, for: 2s}
  - {at: 50s, do: cut, target: worker, count: 4, for: 30s}
  - {at: 60s, do: kill, target: coordinator, count: 3, disk: rollback wipe rollback, for: 2s}
  - {at: 90s, do: snapshot, target: coordinator, count: 3}
  - {at: 95s, do: freeze, target: holder, for: 30s}
  - {at: 100s, do: kill, target: coordinator, count: 3, disk: wipe, for: 2s}
  - {at: 106s, do: restore, target: coordinator}
  - {at: 130s, do: cut, target: store, for: 20s}
  - {at: 138s, do: kill, target: coordinator, count: 3, for: 2s}
  - {at: 160s, do: kill, target: coordinator, count: 3, disk: rollback, for: 2s}
