about: lasting crawls through an outage every 25 s, to see what becomes of their shares
# See "Shares and starts" in docs/limits.md.
warmup: 20s
duration: 330s
cluster: {coordinators: 3, workers: 6, racks: 3, slots: 32}
watch: {status: 1s, partitions: 2s}
judge: {share_5m: 0.9, known: {shares: {issue: 713, floor: 0.86}}}

groups:
  - {name: giant, count: 2, background: true, site: {hosts: 250, links: 20, latency_ms: 1500..2500, kb: 2}, weight: 10..100}
  - {name: steady, count: 60, until: 10s, background: true, site: {latency_ms: 100..400, links: 10, kb: 2}, delay_ms: 800}

faults:
  - {at: 30s, do: kill, target: rack, for: 3s}
  - {at: 55s, do: kill, target: leader, for: 3s}
  - {at: 80s, do: freeze, target: coordinator, count: 2, for: 10s}
  - {at: 105s, do: kill, target: all, for: 3s}
  - {at: 130s, do: freeze, target: worker, count: 2, for: 12s}
  - {at: 155s, do: kill, target: coordinator, count: 2, for: 10s}
  - {at: 180s, do: kill, target: rack, disk: wipe, for: 12s}
  - {at: 205s, do: freeze, target: leader, for: 10s}
  - {at: 230s, do: kill, target: all, for: 3s}
  - {at: 255s, do: kill, target: worker, count: 2, for: 3s}
  - {at: 280s, do: freeze, target: all, for: 5s}
  - {at: 305s, do: kill, target: rack, for: 3s}
