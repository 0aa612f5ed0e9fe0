about: every feature at once on separate machines, whose faults lab/check-fleet.sh makes
# It fills about 15 workers, and needs renderers.
warmup: 20s
duration: 14m
drain: 5m
dns: true
cluster: {coordinators: 3, workers: 15, racks: 3, renderers: 3}
tenants: {count: 25, total_weight: 80, attacker: default}
watch: {status: 700ms, partitions: 2s, list: 1s, download: 500ms, hedge: 500ms, dashboards: 2, outputs: 0.1, webhooks: true}
judge: {fenced: true}

groups:
  - {name: giant, count: 4, background: true, weight: 20..100, site: {hosts: 300, tls: 1, encoding: 1, links: 20, latency_ms: 1500..2400, kb: 2}}
  - name: steady
    count: 100
    until: 15s
    background: true
    delay_ms: 700..1500
    weight: 1..10
    site: &real {third_parties: 1, tls: 1, encoding: 1..2, latency_ms: 40..500, images: 6, server: 2..6000, kb: 3}
  - {name: small, per_minute: 80, delay_ms: 200..1000, site: {<<: *real, pages: 3..80}}
  - {name: bad-pages, per_minute: 15, delay_ms: 300, connections: 1..3, site: {pages: 20..80, latency_ms: 30..200, redirects: 7, private: 11, flaky: 13, kb: 3}}
  - {name: outage, per_minute: 8, delay_ms: 500, site: {<<: *real, pages: 10..60, trouble: 503, trouble_after_s: 2..20, trouble_for_s: 10..60}}
  - {name: resets, per_minute: 4, delay_ms: 500, site: {<<: *real, pages: 10..60, trouble: resets, trouble_after_s: 2..20, trouble_for_s: 10..60}}
  - {name: name-fails, per_minute: 3, delay_ms: 500, site: {pages: 5..40, latency_ms: 50, kb: 3, trouble: name-fails, trouble_for_s: 5..40}}
  - {name: ailing, per_minute: 3, until: 9m, delay_ms: 200, host_patience_s: 60, site: {pages: 20..40, flaky: 4, failing: 9, latency_ms: 30, kb: 2, trouble: 503, trouble_after_s: 3..9, trouble_for_s: 15}}
  - {name: popular, per_minute: 14, sites: 8, delay_ms: 100..400, weight: 1..10, site: {pages: 10..30, latency_ms: 20..100, kb: 3}}
  - {name: heavy, per_minute: 2, delay_ms: 1000, site: {pages: 4, latency_ms: 100, links: 8, kb: 400..3000}}
  - {name: built, per_minute: 8, delay_ms: 200, site: {pages: 4..14, built: 1..3, fresh: 2, links: 10, kb: 3, latency_ms: 20..100}}
  - {name: exact, per_minute: 6, delay_ms: 200, max_pages: 10..200, site: {hosts: 8, images: 3, latency_ms: 100, kb: 2}}
  - name: steered
    per_minute: 15
    delay_ms: 200
    site: {pages: 80, latency_ms: 50, kb: 2}
    actions: [{after: 2s, do: patch, delay_ms: 700}, {after: 6s, do: suspend}, {after: 14s, do: resume}, {after: 20s, do: patch, delay_ms: 50}]

  - {name: listed, per_minute: 1, until: 11m, seed_list: true, delay_ms: 500, weight: 20, max_pages_per_host: 3, site: {hosts: 100..3000, pages: 6, latency_ms: 100, kb: 2}}
  - {name: added-to, per_minute: 6, seed_list: true, late_seeds: 5s, delay_ms: 700, site: {hosts: 6..20, pages: 12, latency_ms: 100, kb: 2}}
  - {name: weekly, per_minute: 12, until: 11m, then: [dedup, dedup], delay_ms: 300, site: {<<: *real, pages: 5..60, changing: 2..7}}
  - {name: weekly-built, per_minute: 2, until: 11m, then: [dedup], delay_ms: 200, site: {pages: 5..12, built: 2, changing: 3, fresh: 2, links: 10, kb: 3, latency_ms: 50}}
  - {name: overtaken, per_minute: 4, until: 12m, then: [dedup-at-once, dedup], delay_ms: 200, site: {pages: 20..60, changing: 4, images: 3, latency_ms: 50, kb: 3}}
  - name: retried-list
    per_minute: 2
    until: 11m
    seed_list: true
    then: [retry]
    host_patience_s: 8
    delay_ms: 300
    site: {hosts: 3..8, pages: 30, redirects: 3, latency_ms: 50, kb: 2, trouble: resets, trouble_after_s: 1..4, trouble_for_s: 25}
  - name: retried
    per_minute: 8
    until: 11m
    then: [retry]
    host_patience_s: 8
    delay_ms: 500
    site: {pages: 30..70, hosts: 1..3, images: 4, latency_ms: 50, kb: 3, trouble: 503, trouble_after_s: 2..12, trouble_for_s: 30..60}
  - {name: scheduled, count: 24, until: 2m, runs: 10, delay_ms: 400, site: {<<: *real, pages: 5..100, changing: 3}}

  - {name: heavy-crawl, attacker: true, count: 1, at: 5s, background: true, site: {hosts: 1000, latency_ms: 2000, kb: 2}, weight: 1000}
  - {name: spin, attacker: true, count: 3, until: 5m, background: true, site: {kind: spin, pages: 3}}
  - {name: bomb, attacker: true, count: 2, at: 4s, background: true, site: {kind: bomb, pages: 16}, connections: 16}

attacks:
  - {name: large-patterns, at: 1m, count: 32}
  - {name: slow-patterns, at: 3m, count: 16}
  - {name: seed-hosts, at: 6m, count: 20}
  - {name: idle-crawls, at: 9m, count: 600}
