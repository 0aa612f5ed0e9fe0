about: every feature at once on a web like the real one, while nodes, disks, the store and the resolver fail, also together
warmup: 10s
duration: 9m
drain: 7m
dns: true
cluster:
  {coordinators: 3, workers: 5, racks: 2, slots: 24, renderers: 2, browsers: 1,
   flags: [--seal-size=150KB, --seal-age=12s, --gc-grace=5s, --gc-period=2s, --keep-ended=15s]}
tenants: {count: 9}
watch: {status: 500ms, partitions: 1s, list: 1s, download: 700ms, hedge: 500ms, outputs: 0.25, webhooks: true}
judge: {memory: true, fenced: true, collected: true, share_5m: 0.9, known: {shares: {issue: 713, floor: 0.818}}}

groups:
  - {name: giant, count: 2, background: true, weight: 10..60, site: {hosts: 120, tls: 1, latency_ms: 1500..3000, kb: 3}}
  - name: small
    per_minute: 30
    delay_ms: 200..1000
    site: &real {third_parties: 1, tls: 1, encoding: 1..2, latency_ms: 40..400, images: 6, server: 2..3000, kb: 3, pages: 3..60}
  - {name: bad-pages, per_minute: 5, delay_ms: 300, site: {pages: 20..80, latency_ms: 30..200, redirects: 7, private: 11, flaky: 13, kb: 3}}
  - {name: outage, per_minute: 4, delay_ms: 500, site: {<<: *real, trouble: 500, trouble_after_s: 2..20, trouble_for_s: 10..70}}
  - {name: name-fails, per_minute: 2, delay_ms: 500, site: {pages: 5..40, latency_ms: 50, kb: 3, trouble: name-times-out, trouble_for_s: 5..40}}
  - {name: ailing, per_minute: 2, until: 5m, delay_ms: 200, host_patience_s: 60, site: {pages: 20..40, flaky: 4, failing: 9, latency_ms: 30, kb: 2, trouble: 503, trouble_after_s: 3..9, trouble_for_s: 15}}
  - {name: popular, per_minute: 6, sites: 5, delay_ms: 100..400, weight: 1..10, site: {pages: 10..30, latency_ms: 20..100, kb: 3}}
  - {name: built, per_minute: 3, delay_ms: 200, site: {pages: 4..14, built: 1..3, fresh: 2, links: 10, kb: 3, latency_ms: 20..100}}
  - {name: exact, per_minute: 3, delay_ms: 200, max_pages: 10..150, site: {hosts: 5, images: 3, latency_ms: 100, kb: 2}}
  - name: steered
    per_minute: 6
    delay_ms: 200
    site: {pages: 80, latency_ms: 50, kb: 2}
    actions: [{after: 2s, do: patch, delay_ms: 700}, {after: 6s, do: suspend}, {after: 14s, do: resume}, {after: 20s, do: patch, delay_ms: 50}]

  - {name: listed, per_minute: 1, until: 7m, seed_list: true, delay_ms: 500, weight: 10, max_pages_per_host: 3, site: {hosts: 50..400, pages: 6, latency_ms: 100, kb: 2}}
  - {name: added-to, per_minute: 3, seed_list: true, late_seeds: 5s, delay_ms: 700, site: {hosts: 6..20, pages: 12, latency_ms: 100, kb: 2}}
  - {name: weekly, per_minute: 6, until: 7m, then: [dedup, dedup], delay_ms: 300, site: {<<: *real, changing: 2..7}}
  - {name: weekly-built, per_minute: 1, until: 7m, then: [dedup], delay_ms: 200, site: {pages: 5..12, built: 2, changing: 3, fresh: 2, links: 10, kb: 3, latency_ms: 50}}
  - {name: overtaken, per_minute: 2, until: 8m, then: [dedup-at-once, dedup], delay_ms: 200, site: {pages: 20..60, changing: 4, images: 3, latency_ms: 50, kb: 3}}
  - name: retried-list
    per_minute: 1
    until: 7m
    seed_list: true
    then: [retry]
    host_patience_s: 8
    delay_ms: 300
    site: {hosts: 3..8, pages: 30, redirects: 3, latency_ms: 50, kb: 2, trouble: resets, trouble_after_s: 1..4, trouble_for_s: 25}
  - name: retried
    per_minute: 4
    until: 7m
    then: [retry]
    host_patience_s: 8
    delay_ms: 500
    site: {pages: 30..70, hosts: 1..3, images: 4, latency_ms: 50, kb: 3, trouble: 503, trouble_after_s: 2..12, trouble_for_s: 30..60}
  - {name: scheduled, count: 12, until: 2m, runs: 7, delay_ms: 400, site: {<<: *real, changing: 3}}

# These overlap on purpose. The random ones follow.
faults:
  - {at: 15s, do: snapshot, target: coordinator, count: 3}
  - {at: 30s, do: freeze, target: holder, group: giant, for: 9s}
  - {at: 33s, do: kill, target: leader, disk: rollback, for: 3s}
  - {at: 55s, do: drop, target: resolver, for: 25s}
  - {at: 62s, do: kill, target: rack, disk: wipe, for: 6s}
  - {at: 100s, do: cut, target: store, for: 25s}
  - {at: 106s, do: kill, target: renderer, count: 2, for: 8s}
  - {at: 150s, do: kill, target: coordinator, count: 3, disk: rollback wipe rollback, for: 2s}
  - {at: 180s, do: kill, target: all, disk: wipe, for: 2s}
  - {at: 186s, do: restore, target: coordinator}
  - {at: 205s, do: snapshot, target: coordinator, count: 3}
random_faults:
  at: 210s
  gap: 12s
  choices:
    - {do: kill, target: holder, count: 2, disk: wipe keep, for: 4s}
    - {do: term, target: rack, for: 3s}
    - {do: freeze, target: holder, for: 7s}
    - {do: freeze, target: leader, for: 6s}
    - {do: kill, target: leader, disk: wipe, for: 2s}
    - {do: kill, target: coordinator, count: 3, disk: rollback, for: 1s}
    - {do: kill, target: all, for: 1s}
    - {do: freeze, target: renderer, for: 8s}
    - {do: drop, target: store, for: 14s}
    - {do: cut, target: resolver, for: 15s}
