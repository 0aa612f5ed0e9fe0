about: usage and the audit trail, while crawls are steered and deleted, nodes are killed, and the coordinators lose their disks
duration: 80s
drain: 2m
cluster:
  coordinators: 3
  workers: 4
  racks: 2
  flags: [--keep-ended=5s]
tenants: {count: 5}
watch: {status: 500ms, list: 1s, accounts: 250ms, delete: 1s}

groups:
  - name: long
    count: 10
    until: 3s
    site: {pages: 200..300, latency_ms: 50..150, redirects: 11, images: 13, kb: 4}
    delay_ms: 100
  - name: listed
    count: 4
    until: 60s
    seed_list: true
    site: {hosts: 20, pages: 5, latency_ms: 100, kb: 4}
  - name: short
    per_minute: 120
    site: {pages: zipf 4..60, latency_ms: 20..100, flaky: 19, kb: 4}
    delay_ms: 50
  - name: steered
    per_minute: 40
    site: {pages: 100, latency_ms: 50, kb: 4}
    delay_ms: 100
    actions: [{after: 1s, do: patch, weight: 3}, {after: 2s, do: suspend}, {after: 4s, do: resume}, {after: 7s, do: cancel}]

faults:
  - {at: 6s, do: kill, target: worker, count: 2, disk: wipe, for: 4s}
  - {at: 14s, do: kill, target: leader, for: 4s}
  - {at: 22s, do: snapshot, target: coordinator, count: 3}
  - {at: 26s, do: freeze, target: leader, for: 6s}
  - {at: 38s, do: kill, target: coordinator, count: 3, disk: rollback, for: 2s}
  - {at: 52s, do: kill, target: all, for: 1s}
  - {at: 64s, do: kill, target: coordinator, count: 3, disk: wipe, for: 2s}
  - {at: 70s, do: restore, target: coordinator}
