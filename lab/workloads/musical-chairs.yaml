about: shares on workers of the default size, while one worker after another is lost and users keep changing their minds
warmup: 15s
duration: 345s
drain: 100s
seed: 2701
cluster: {coordinators: 3, workers: 5, racks: 5, flags: [--seal-size=4MB, --seal-age=150s, --gc-grace=5s, --gc-period=2s, --keep-ended=10s]}
tenants: {count: 7}
watch: {status: 500ms, partitions: 1s, list: 300ms, download: 700ms, exports: 1, dashboards: 1}
judge: {share_5m: 0.9, busy: 0.9, memory: true, fenced: true}

groups:
  - name: heavy # owed more than a worker has, and then less
    count: 2
    background: true
    site: {hosts: 400, latency_ms: 700..1300, links: 40, redirects: 11, kb: 3}
    weight: 400
    actions: [{after: 100s, do: patch, weight: 30}, {after: 200s, do: patch, weight: 900}]
  - {name: light, count: 6, background: true, site: {hosts: 80, latency_ms: 200..4000, links: 20, kb: 2}, connections: 1..2, weight: 3..60}
  - {name: capped, count: 3, background: true, site: {hosts: 50, latency_ms: 500, links: 20, kb: 2}, max_slots: 3..9, weight: 200}
  # These are repacked twice before they are sealed, by one holder after another.
  - {name: trickle, count: 90, until: 10s, background: true, site: {latency_ms: 80..900, links: 20, kb: 3}, delay_ms: 500..3000, weight: 5..20}
  - {name: small, per_minute: 80, at: 15s, site: {pages: zipf 2..40, latency_ms: 10..150, flaky: 9, private: 5, images: 3, tls: 1, kb: 3}, delay_ms: 20..200, weight: 10}
  - {name: large, per_minute: 3, site: {hosts: 12, pages: 2, latency_ms: 200, kb: 1500}, weight: 300}
  - {name: shared, per_minute: 20, sites: 2, site: {pages: 12, latency_ms: 30, flaky: 7, kb: 2}, connections: 1..4, delay_ms: 20..400, weight: 5..40}
  - name: fickle
    per_minute: 8
    site: {hosts: 100, latency_ms: 600, links: 20, kb: 2}
    weight: 150
    max_pages: 4000
    actions: [{after: 4s, do: suspend}, {after: 7s, do: resume}, {after: 10s, do: patch, max_slots: 3, delay_ms: 700}, {after: 15s, do: cancel}]

faults:
  - {at: 5s, do: snapshot, target: coordinator, count: 3}
  - {at: 70s, do: kill, target: holder, group: heavy, disk: wipe, for: 20s}
  - {at: 125s, do: term, target: holder, group: trickle, for: 5s}
  - {at: 160s, do: kill, target: leader, disk: rollback, for: 15s}
  - {at: 205s, do: freeze, target: holder, group: heavy, for: 10s}
  - {at: 270s, do: kill, target: holder, group: trickle, disk: wipe, for: 8s}
