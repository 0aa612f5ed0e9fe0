about: timid crawls come to hosts that nobody has asked yet, just as the leader and workers are killed or frozen
# Crawls that share a site have the same terms, and their rests outlast an election. So a new gate
# that gives out a host which a silent worker was using cannot go unnoticed.
duration: 175s
drain: 200s
seed: 6100
cluster: {coordinators: 5, workers: 8, racks: 4, slots: 24, memory_mib: 256}
watch: {status: 1s, partitions: 1s, download: 1s}
judge: {fenced: true}

groups:
  - {name: wide, count: 2, background: true, site: {hosts: 3000, pages: 40000, latency_ms: 1500, links: 20, fresh: 3, kb: 2}, delay_ms: 2500, weight: 20}
  # Most of these have a new host, and some one that is in use or has just fallen idle.
  - {name: passing, per_minute: 120, sites: 100000, site: {pages: 1, latency_ms: 20..300, kb: 2}, delay_ms: 1500}
  # These give way to each other all along.
  - {name: unlike, count: 8, background: true, sites: 2, site: {latency_ms: 40, links: 20, kb: 2}, connections: 1..2, delay_ms: 100..500, weight: 1..5}
  # One wave for each blow below, from just before it until the next leader is at work.
  - &wave {name: a, count: 36, at: 9500ms, until: 12s, sites: 30, site: {pages: 1, latency_ms: 60, kb: 2}, delay_ms: 3000}
  - {<<: *wave, name: b, at: 29500ms, until: 32s}
  - {<<: *wave, name: c, at: 49500ms, until: 52s}
  - {<<: *wave, name: d, at: 69500ms, until: 73s}
  - {<<: *wave, name: e, at: 89500ms, until: 94s}
  - {<<: *wave, name: f, at: 109500ms, until: 113s}
  - {<<: *wave, name: g, at: 129500ms, until: 133s}
  - {<<: *wave, name: h, at: 149500ms, until: 154s}

faults:
  - {at: 10s, do: kill, target: worker, count: 4, disk: wipe, for: 8s}
  - {at: 10s, do: kill, target: leader, for: 8s}
  # These workers keep their leases, and wake with their exclusive grants.
  - {at: 30s, do: freeze, target: worker, count: 4, for: 2500ms}
  - {at: 30s, do: kill, target: leader, disk: wipe, for: 8s}
  # A deposed gate wakes while workers still wait for its answers.
  - {at: 50s, do: kill, target: worker, count: 3, for: 6s}
  - {at: 50s, do: freeze, target: leader, for: 1800ms}
  - {at: 70s, do: freeze, target: holder, group: wide, count: 2, for: 9s}
  - {at: 70s, do: freeze, target: leader, for: 9s}
  # The second leader goes before it has heard of the lost workers, so the third inherits at second hand.
  - {at: 90s, do: kill, target: worker, count: 4, for: 10s}
  - {at: 90s, do: kill, target: leader, for: 10s}
  - {at: 91s, do: kill, target: leader, for: 9s}
  # An orderly change of leader is the quickest.
  - {at: 110s, do: kill, target: worker, count: 4, disk: wipe, for: 8s}
  - {at: 110s, do: term, target: leader, for: 8s}
  - {at: 130s, do: freeze, target: worker, count: 4, for: 8s}
  - {at: 130s, do: term, target: leader, for: 8s}
  - {at: 131s, do: freeze, target: leader, for: 1500ms}
  # No coordinator has seen a leader at work.
  - {at: 150s, do: freeze, target: worker, count: 3, for: 4s}
  - {at: 150s, do: kill, target: coordinator, count: 5, for: 200ms}
