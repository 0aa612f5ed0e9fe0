about: a giant that borrows every worker, through pauses of a few seconds
duration: 130s
cluster: {coordinators: 3, workers: 6, racks: 3, slots: 24}
watch: {status: 1s, partitions: 500ms}
groups:
  - {name: giant, count: 1, background: true, site: {hosts: 200, links: 20, latency_ms: 800, kb: 2}, weight: 100}
  - {name: exact, per_minute: 6, site: {hosts: 60, latency_ms: 300, links: 20, kb: 3}, connections: 2, weight: 200, max_pages: 100..600}
faults:
  - {at: 10s, do: freeze, target: all, for: 5s}
  - {at: 25s, do: freeze, target: holder, group: giant, for: 2500ms}
  - {at: 40s, do: freeze, target: coordinator, count: 2, for: 5s}
  - {at: 55s, do: freeze, target: all, for: 5s}
  - {at: 70s, do: freeze, target: coordinator, count: 3, for: 5s}
  - {at: 85s, do: freeze, target: all, for: 4s}
  - {at: 100s, do: freeze, target: worker, count: 2, for: 2500ms}
  - {at: 115s, do: freeze, target: all, for: 5s}
