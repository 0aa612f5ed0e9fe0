about: ten new crawls a second, through each loss or freeze of workers and of the leader
warmup: 5s
duration: 140s
drain: 60s
seed: 2203
cluster: {coordinators: 3, workers: 8, racks: 4, slots: 19, memory_mib: 256}
watch: {status: 1s, partitions: 1s, hedge: 500ms}
judge: {starts_in_faults: true}

groups:
  - {name: wide, count: 2, background: true, site: {hosts: 300, pages: 40000, latency_ms: 900, links: 20, kb: 2}, weight: 100}
  - {name: steady, count: 40, until: 3s, background: true, site: {latency_ms: 150..800, links: 10, kb: 2}, delay_ms: 300..1200}
  - {name: small, count: 1350, at: 5s, until: 140s, site: {pages: 3, latency_ms: 50, kb: 2}, delay_ms: 100, weight: 5}

faults:
  - {at: 10s, do: term, target: leader, for: 1s}
  - {at: 20s, do: term, target: worker, count: 4, for: 1s}
  - {at: 30s, do: kill, target: rack, disk: wipe, for: 6s}
  - {at: 42s, do: freeze, target: rack, for: 6s}
  - {at: 54s, do: kill, target: leader, for: 5s}
  - {at: 68s, do: freeze, target: leader, for: 6s}
  - {at: 82s, do: kill, target: rack, disk: wipe, for: 8s}
  - {at: 82s, do: kill, target: leader, for: 8s}
  - {at: 100s, do: kill, target: rack, disk: wipe, for: 8s}
  - {at: 101s, do: kill, target: leader, for: 8s}
  # A frozen process is as silent as a machine without power, where a killed one refuses calls at once.
  - {at: 120s, do: freeze, target: rack, for: 8s}
  - {at: 120s, do: freeze, target: leader, for: 8s}
