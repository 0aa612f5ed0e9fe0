about: 200 crawls while workers and the leader are killed, a worker is frozen, and then everything dies
duration: 45s
drain: 120s
cluster: {coordinators: 3, workers: 8, racks: 2}
tenants: {count: 10}
watch: {status: 500ms, partitions: 1s, list: 500ms, download: 250ms}
judge: {fenced: true}

groups:
  # These outlast all the faults. Their sites punish any haste with 429.
  - name: long
    count: 70
    until: 3s
    site: {pages: 70..110, latency_ms: 50..150, redirects: 11, private: 17, images: 13, limit_connections: 1, limit_delay_ms: 200}
    delay_ms: 200
    weight: 1..20
  # It is owed more than one worker's slots, so it has to borrow.
  - name: wide
    count: 1
    site: {hosts: 60, pages: 50, latency_ms: 1000}
    connections: 2
    weight: 50
  - name: shared
    count: 9
    until: 20s
    sites: 2
    site: {pages: 40, latency_ms: 20}
    delay_ms: 50
    weight: 1..10
  # These keep arriving, whatever is down.
  - name: short
    count: 120
    until: 45s
    site: {pages: zipf 4..100, latency_ms: 20..100, flaky: 19}
    connections: 1..3
    delay_ms: 50

faults:
  - {at: 5s, do: kill, target: holder, group: wide, disk: wipe, for: 5s}
  - {at: 9s, do: kill, target: worker, count: 2, for: 4s}
  - {at: 13s, do: kill, target: leader, for: 5s}
  - {at: 20s, do: freeze, target: holder, group: long, for: 8s, outlast: true}
  - {at: 32s, do: kill, target: all, for: 1s}
