about: faults that overlap, on five coordinators with short queues, while sealing and collecting run without grace
duration: 5m
drain: 5m
seed: 4711
cluster:
  {coordinators: 5, workers: 6, racks: 3, slots: 24, memory_mib: 128,
   flags: [--seal-size=200KB, --seal-age=5s, --gc-grace=2s, --gc-period=1s, --keep-ended=5s, --max-running=60]}
tenants: {count: 12, max_running: 20, max_queued: 5}
watch: {status: 200ms, partitions: 500ms, list: 200ms, download: 100ms}
judge: {share_5m: 0.9, known: {shares: {issue: 713, floor: 0.694}}}

groups:
  - {name: giant, count: 1, background: true, site: {hosts: 200, links: 500, latency_ms: 800, kb: 30}, weight: 100}
  - {name: exact, per_minute: 12, site: {hosts: 60, latency_ms: 300, links: 20, kb: 3}, connections: 2, weight: 200, max_pages: 100..600}
  - {name: bursting, per_minute: 6, site: {hosts: 10, latency_ms: 100, links: 50, kb: 4}, max_frontier: 200..2000}
  - {name: small, per_minute: 90, site: {pages: zipf 3..80, latency_ms: 10..150, redirects: 4, private: 9, images: 3, flaky: 11, kb: 4}, delay_ms: 20..200}
  - {name: slowed, per_minute: 10, site: {pages: 8, latency_ms: 50, crawl_delay_s: 1..2, kb: 2}, connections: 1..2}
  - {name: shared, per_minute: 30, sites: 2, site: {pages: 15, latency_ms: 20, kb: 2}, connections: 1..2, delay_ms: 30..90, weight: 1..9}
  - name: steered
    per_minute: 20
    site: {hosts: 4, pages: 60, latency_ms: 100, kb: 2}
    connections: 2
    delay_ms: 200
    actions: [{after: 1s, do: suspend}, {after: 4s, do: resume}, {after: 5s, do: patch, connections: 1, max_slots: 2}, {after: 11s, do: cancel}]

faults:
  - {at: 5s, do: snapshot, target: coordinator, count: 5}
  - {at: 40s, do: freeze, target: holder, group: giant, for: 9s}
  - {at: 43s, do: kill, target: leader, disk: rollback, for: 1s}
  - {at: 70s, do: kill, target: coordinator, count: 2, disk: wipe, for: 1s}
  - {at: 70s, do: kill, target: holder, group: giant, disk: wipe, for: 2s}
random_faults:
  at: 85s
  gap: 5s
  choices:
    - {do: kill, target: rack, disk: wipe, for: 1s}
    - {do: term, target: worker, count: 3, for: 2s}
    - {do: freeze, target: holder, group: giant, for: 3s}
    - {do: freeze, target: worker, count: 5, for: 4s}
    - {do: freeze, target: coordinator, count: 3, for: 5s}
    - {do: freeze, target: all, for: 5s}
    - {do: term, target: leader, for: 1s}
    - {do: kill, target: coordinator, count: 2, disk: rollback, for: 1s}
    - {do: kill, target: coordinator, count: 3, for: 2s}
    - {do: kill, target: all, for: 1s}
