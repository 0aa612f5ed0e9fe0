about: slow crawls that are repacked, large pages on borrowed slots, and lists of retired crawls, through random faults; meant for S3
duration: 5m
drain: 4m
seed: 2702
cluster: {coordinators: 3, workers: 6, racks: 3, slots: 16, memory_mib: 256, flags: [--seal-size=40MB, --seal-age=170s, --gc-grace=3s, --gc-period=2s, --keep-ended=4s]}
tenants: {count: 6}
watch: {status: 500ms, partitions: 1s, list: 100ms, download: 400ms, exports: 1}
judge: {memory: true, share_5m: 0.9, known: {shares: {issue: 713, floor: 0.856}}}

groups:
  - {name: giant, count: 1, background: true, site: {hosts: 300, links: 200, latency_ms: 500, kb: 40}, weight: 60}
  - {name: trickle, count: 60, until: 20s, site: {pages: 130..160, latency_ms: 50..400, flaky: 23, kb: 5}, delay_ms: 1500..2200, weight: 10}
  - {name: large, per_minute: 3, site: {hosts: 30, latency_ms: 300, links: 20, kb: 1300}, weight: 400, max_pages: 30..60}
  - {name: small, per_minute: 70, site: {pages: zipf 2..30, latency_ms: 10..100, redirects: 5, private: 8, images: 3, kb: 4}, delay_ms: 20..150, weight: 10}
  - {name: shared, per_minute: 20, sites: 2, site: {pages: 10, latency_ms: 30, flaky: 6, kb: 2}, connections: 1..3, delay_ms: 30..200, weight: 1..9}
  - name: steered
    per_minute: 10
    site: {hosts: 40, pages: 50, latency_ms: 400, kb: 2}
    weight: 200
    actions: [{after: 3s, do: suspend}, {after: 6s, do: resume}, {after: 8s, do: patch, delay_ms: 600, max_slots: 4}, {after: 13s, do: cancel}]

faults:
  - {at: 5s, do: snapshot, target: coordinator, count: 3}
random_faults:
  at: 65s
  gap: 14s
  choices:
    - {do: kill, target: rack, group: trickle, disk: wipe, for: 4s}
    - {do: freeze, target: holder, group: trickle, for: 11s}
    - {do: freeze, target: holder, group: giant, for: 11s}
    - {do: term, target: worker, count: 2, for: 2s}
    - {do: kill, target: leader, disk: rollback, for: 3s}
    - {do: freeze, target: leader, for: 8s}
    - {do: kill, target: all, for: 2s}
