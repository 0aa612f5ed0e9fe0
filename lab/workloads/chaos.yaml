about: ten minutes of faults drawn at random, old and empty disks included
duration: 10m
drain: 3m
cluster: {coordinators: 3, workers: 8, racks: 4}
tenants: {count: 20}
watch: {status: 500ms, download: 250ms}

groups:
  - name: giant
    count: 2
    background: true
    site: {hosts: 100, links: 200, latency_ms: 1000, kb: 16}
    connections: 2
    weight: 20
  - name: arriving
    per_minute: 120
    site: {pages: zipf 20..300, latency_ms: 20..200, redirects: 11, private: 17, flaky: 29, kb: 10}
    delay_ms: 100
    weight: 1..10
  - name: shared
    per_minute: 10
    sites: 3
    site: {pages: 60, latency_ms: 20, kb: 10}
    delay_ms: 50
  - name: steered
    per_minute: 10
    site: {pages: 100, latency_ms: 50, kb: 10}
    delay_ms: 100
    actions: [{after: 3s, do: suspend}, {after: 9s, do: resume}]

faults:
  - {at: 5s, do: snapshot, target: coordinator, count: 3} # the old disks
random_faults:
  at: 10s
  gap: 8s
  choices:
    - {do: kill, target: holder, for: 3s}
    - {do: kill, target: rack, disk: wipe, for: 8s}
    - {do: term, target: worker, for: 3s}
    - {do: freeze, target: holder, for: 7s}
    - {do: freeze, target: holder, for: 2s}
    - {do: freeze, target: leader, for: 10s}
    - {do: kill, target: leader, for: 3s}
    - {do: kill, target: coordinator, disk: wipe, for: 2s}
    - {do: kill, target: coordinator, disk: rollback, for: 2s}
    - {do: kill, target: all, for: 1s}
