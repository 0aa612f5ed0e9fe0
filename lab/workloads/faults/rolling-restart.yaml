about: shares through a rolling restart, a lost rack and freezes, each of which meets a burst of new crawls
warmup: 15s
duration: 360s
drain: 100s
seed: 1859
cluster: {coordinators: 3, workers: 8, racks: 4, slots: 19, memory_mib: 256, flags: [--seal-size=1MB, --seal-age=20s, --gc-grace=10s, --gc-period=3s, --keep-ended=20s]}
tenants: {count: 9}
watch: {status: 500ms, partitions: 1s, download: 500ms, exports: 1}
judge: {share_5m: 0.9, memory: true, fenced: true}

groups:
  - {name: wide, count: 2, background: true, site: {hosts: 300, uneven: 1, pages: 40000, latency_ms: 900, links: 80, kb: 6}, weight: 60..200}
  - {name: deep, count: 1, background: true, site: {latency_ms: 600, links: 20, kb: 3}, connections: 48, weight: 90}
  - {name: steady, count: 70, until: 10s, background: true, site: {hosts: 1..3, latency_ms: 150..800, links: 10, kb: 2}, delay_ms: 300..1200, weight: 2..12}
  - {name: exact, per_minute: 5, site: {hosts: 25, latency_ms: 400, links: 20, redirects: 7, kb: 2}, weight: 80, max_pages: 150..500}
  - {name: small, per_minute: 60, at: 15s, site: {pages: zipf 2..50, latency_ms: 10..200, flaky: 13, private: 7, images: 4, tls: 1, kb: 3}, delay_ms: 30..250, weight: 5}
  - {name: shared, per_minute: 15, sites: 3, site: {pages: 20, latency_ms: 40, kb: 2}, connections: 1..3, delay_ms: 40..150, weight: 1..30}
  - {name: at-roll, count: 60, at: 40s, until: 75s, site: {pages: 5, latency_ms: 50, kb: 2}, delay_ms: 100, weight: 5}
  - {name: at-rack, count: 120, at: 139s, until: 142s, site: {pages: zipf 1..15, latency_ms: 50, kb: 2}, delay_ms: 100, weight: 5}
  - name: at-freeze
    count: 40
    at: 226s
    until: 232s
    site: {hosts: 3, pages: 40, latency_ms: 120, kb: 2}
    delay_ms: 300
    weight: 5
    actions: [{after: 3s, do: suspend}, {after: 7s, do: resume}, {after: 9s, do: patch, delay_ms: 900}, {after: 16s, do: cancel}]

faults:
  - {at: 5s, do: snapshot, target: coordinator, count: 3}
  - {at: 40s, do: term, target: c0, for: 1s}
  - {at: 48s, do: term, target: c1, for: 1s}
  - {at: 56s, do: term, target: c2, for: 1s}
  - {at: 64s, do: term, target: worker, count: 4, for: 1s}
  - {at: 72s, do: term, target: holder, group: deep, for: 1s}
  - {at: 140s, do: kill, target: rack, group: wide, disk: wipe, for: 45s}
  - {at: 141s, do: kill, target: leader, disk: rollback, for: 10s}
  - {at: 230s, do: freeze, target: holder, group: deep, for: 12s}
  - {at: 290s, do: freeze, target: leader, for: 7s}
