about: every feature at once on a web like the real one, on a full cluster without faults, with bars for shares and starts
warmup: 30s
duration: 7m
drain: 6m
dns: true
cluster: {coordinators: 3, workers: 4, racks: 2, slots: 48, renderers: 1, flags: [--seal-size=400KB, --seal-age=40s, --gc-grace=15s, --gc-period=5s]}
tenants: {count: 14, total_weight: 60}
watch: {status: 1s, partitions: 10s, list: 2s, download: 2s, dashboards: 2, outputs: 0.25, webhooks: true}
judge: {share_5m: 0.90, starts: true, memory: true}

groups:
  - {name: giant, count: 3, until: 5s, background: true, weight: 3..50, site: {hosts: 200, tls: 1, encoding: 1, latency_ms: 2000..5000, kb: 4}}
  - name: steady
    count: 50
    until: 20s
    background: true
    delay_ms: 700..1500
    weight: 1..10
    site: &real {third_parties: 1, tls: 1, encoding: 1..2, latency_ms: 40..600, images: 6, server: 2..3000, kb: 4}

  - {name: small, per_minute: 40, delay_ms: 1000, site: {<<: *real, pages: 5..90, redirects: 17}}
  - {name: platform, per_minute: 6, delay_ms: 500, site: {<<: *real, pages: 10..60, server: 1}}
  - {name: slow-name, per_minute: 3, delay_ms: 500, site: {<<: *real, pages: 10..60, name_ms: 500..3000}}
  - {name: bad-pages, per_minute: 5, delay_ms: 300, host_patience_s: 15, site: {pages: 20..80, latency_ms: 30..200, failing: 9..30, private: 11, flaky: 13, kb: 4}}
  - {name: outage, per_minute: 5, delay_ms: 500, site: {<<: *real, pages: 10..60, trouble: 503, trouble_after_s: 2..20, trouble_for_s: 10..70}}
  - {name: hangs, per_minute: 2, delay_ms: 500, site: {pages: 10..60, latency_ms: 50, kb: 4, trouble: hangs, trouble_after_s: 2..9, trouble_for_s: 20..70}}
  - {name: limited, per_minute: 2, connections: 2..6, site: {pages: 40..120, latency_ms: 20, kb: 4, limit_per_second: 3..6}}
  - {name: ailing, per_minute: 2, until: 4m, delay_ms: 200, host_patience_s: 60, site: {pages: 20..40, flaky: 4, failing: 9, latency_ms: 30, kb: 2, trouble: 503, trouble_after_s: 3..9, trouble_for_s: 15}}
  - {name: popular, per_minute: 8, sites: 8, delay_ms: 100..400, weight: 1..10, site: {pages: 10..30, tls: 1, latency_ms: 20..100, kb: 4}}
  - {name: built, per_minute: 3, delay_ms: 200, site: {pages: 4..14, built: 1..3, fresh: 2, links: 10, kb: 3, latency_ms: 20..100, encoding: 1..2}}

  - {name: listed, per_minute: 1, until: 5m, seed_list: true, delay_ms: 500, weight: 10, max_pages_per_host: 3, site: {hosts: 50..600, pages: 6, latency_ms: 100, kb: 2}}
  - {name: added-to, per_minute: 2, seed_list: true, late_seeds: 4s, delay_ms: 700, site: {hosts: 6..30, pages: 12, latency_ms: 100, kb: 2}}
  - {name: weekly, per_minute: 6, until: 5m, then: [dedup, dedup], delay_ms: 300, site: {<<: *real, pages: 8..50, changing: 2..7}}
  - {name: weekly-built, per_minute: 1, until: 5m, then: [dedup], delay_ms: 200, site: {pages: 5..12, built: 2, changing: 3, fresh: 2, links: 10, kb: 3, latency_ms: 50}}
  - {name: overtaken, per_minute: 2, until: 6m, then: [dedup-at-once, dedup], delay_ms: 200, site: {pages: 20..60, changing: 4, images: 3, latency_ms: 50, kb: 4}}
  - name: retried-list
    per_minute: 1
    until: 5m
    seed_list: true
    then: [retry]
    host_patience_s: 8
    delay_ms: 300
    site: {hosts: 3..8, pages: 30, redirects: 3, latency_ms: 50, kb: 2, trouble: resets, trouble_after_s: 1..4, trouble_for_s: 25}
  - name: retried
    per_minute: 4
    until: 5m
    then: [retry]
    host_patience_s: 8
    delay_ms: 500
    site: {pages: 30..70, hosts: 1..3, images: 4, latency_ms: 50, kb: 4, trouble: resets, trouble_after_s: 2..12, trouble_for_s: 30..60}
  - {name: retried-bad, per_minute: 2, until: 5m, then: [retry], delay_ms: 200, host_patience_s: 15, site: {pages: 10..60, failing: 20, latency_ms: 50, kb: 4}}
  - {name: retried-embed, count: 2, until: 4m, then: [retry], delay_ms: 200, site: {pages: 10, embeds: unavailable, latency_ms: 50, kb: 4}}
  # Some of these take over a minute, so that a run is skipped.
  - {name: scheduled, count: 10, until: 90s, runs: 5, delay_ms: 600, site: {<<: *real, pages: 5..120, changing: 3}}
