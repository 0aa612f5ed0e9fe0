about: a rush of crawls at a full queue, whose users give orders just as holders and leaders are hit in pairs; workers differ in what they hold
warmup: 10s
duration: 6m
drain: 4m
seed: 5501
cluster:
  {coordinators: 3, workers: 7, racks: 2, slots: 20, memory_mib: 256,
   flags: [--commit-interval=200ms, --seal-size=60KB, --seal-age=3s, --gc-grace=1s, --gc-period=500ms, --keep-ended=2s, --max-ended=5, --recall-ended=8KiB, --max-running=45]}
tenants: {count: 4, max_running: 25, max_queued: 40}
watch: {status: 250ms, partitions: 500ms, list: 250ms, download: 150ms, exports: 2, dashboards: 2}
judge: {memory: true, fenced: true}

groups:
  - name: giant # swells and shrinks, and is put down and picked up again
    count: 2
    background: true
    site: {hosts: 500, uneven: 1, pages: 4000, links: 300, latency_ms: 150..900, redirects: 13, kb: 20}
    connections: 1..3
    weight: 5
    actions:
      - {after: 38s, do: patch, weight: 1000}
      - {after: 41s, do: suspend}
      - {after: 42s, do: resume}
      - {after: 99s, do: patch, max_slots: 3}
      - {after: 102s, do: patch, max_slots: 120, weight: 40}
      - {after: 160s, do: suspend}
      - {after: 163s, do: resume}
      - {after: 250s, do: patch, weight: 900}
  # The load comes in three rushes, each of which fills the queue, with a trickle between them.
  - {name: first, count: 110, at: 35s, until: 43s, site: {pages: zipf 2..120, latency_ms: 5..200, flaky: 10, private: 6, images: 4, kb: 3}, delay_ms: 10..120, weight: 1..300}
  - {name: second, count: 70, at: 155s, until: 160s, site: {hosts: 25, links: 20, latency_ms: 50..500, redirects: 3, kb: 2}, weight: 20..900, max_pages: 1..250}
  - {name: third, count: 90, at: 275s, until: 285s, sites: 12, site: {pages: 9, latency_ms: 15, flaky: 5, tls: 1, kb: 2}, connections: 1..5, delay_ms: 20..250, weight: 1..50}
  - {name: brimming, per_minute: 8, site: {hosts: 6, latency_ms: 60, links: 80, fresh: 40, kb: 5}, max_frontier: 100..3000}
  - {name: heavy, per_minute: 2, site: {hosts: 5, pages: 2, latency_ms: 400, kb: 3000}, weight: 500}
  - name: restless # must finish, with every page, after all this
    per_minute: 30
    site: {hosts: 8, pages: 25, latency_ms: 40..300, flaky: 17, images: 5, kb: 2}
    connections: 1..3
    delay_ms: 100
    weight: 50..400
    actions:
      - {after: 300ms, do: suspend}
      - {after: 400ms, do: resume}
      - {after: 1500ms, do: patch, delay_ms: 900, connections: 1}
      - {after: 2s, do: suspend}
      - {after: 5s, do: patch, weight: 1000, max_slots: 2}
      - {after: 6s, do: resume}
      - {after: 6100ms, do: suspend}
      - {after: 6200ms, do: resume}
      - {after: 10s, do: patch, delay_ms: 0, connections: 4, max_slots: 30}
  - {name: regretted, per_minute: 30, site: {hosts: 30, latency_ms: 200, links: 20, kb: 2}, weight: 300, actions: [{after: 1200ms, do: suspend}, {after: 1300ms, do: cancel}]}

faults:
  - {at: 5s, do: snapshot, target: coordinator, count: 3}
  - {at: 40s, do: freeze, target: holder, group: giant, for: 7s}
  - {at: 41s, do: freeze, target: leader, for: 4s}
  - {at: 99s, do: kill, target: leader, disk: wipe, for: 6s}
  - {at: 100s, do: kill, target: holder, group: giant, for: 1s}
  - {at: 158s, do: term, target: rack, for: 9s}
  - {at: 159s, do: kill, target: leader, disk: rollback, for: 2s}
  - {at: 200s, do: freeze, target: worker, count: 3, for: 2900ms}
  - {at: 206s, do: freeze, target: worker, count: 3, for: 3200ms}
  - {at: 212s, do: term, target: worker, count: 7, disk: wipe, for: 5s}
  - {at: 280s, do: kill, target: all, for: 1s}
random_faults:
  at: 295s
  gap: 4s
  choices:
    - {do: freeze, target: holder, group: giant, for: 5s}
    - {do: freeze, target: leader, for: 3s}
    - {do: kill, target: worker, count: 2, disk: wipe, for: 500ms}
    - {do: term, target: leader, for: 500ms}
