about: the ordinary day on a web like the real one, for twenty minutes, with the leader killed once it is warm
# It saves about 25 GB, or a third of that with --set 'groups.*.site.kb=8'.
# The cluster is a tenth of the ordinary day's, since one process serves this web. The giants fill what is left of it.
warmup: 6m
duration: 20m
drain: 15m
dns: true
cluster: {coordinators: 3, workers: 30, racks: 3}
tenants: {count: 400}
watch: {status: 4s, partitions: 60s, download: 5s}

groups:
  - name: giant
    count: 10
    until: 10s
    background: true
    weight: 1..100
    site: {hosts: 400, tls: 1, encoding: 1, latency_ms: 100, slow_after_ms: 3000, slow_ms: 4000..9000}
  - name: steady
    count: 400
    until: 45s
    background: true
    delay_ms: 500..1500
    weight: 1..20
    site: &real {third_parties: 1, tls: 1, encoding: 1..2, latency_ms: 50..800, images: 6, sitemap: 50, server: 20..20000}

  # The small crawls have the default weight and politeness, and come to 300 a minute.
  - {name: small, per_minute: 231, delay_ms: 1000, site: {<<: *real, pages: 100..400, redirects: 40}}
  - {name: plain, per_minute: 30, delay_ms: 1000, host_patience_s: 15, site: {<<: *real, pages: 100..400, tls: 0, encoding: 0, failing: 150}}
  - {name: platform, per_minute: 12, delay_ms: 1000, site: {<<: *real, pages: 100..400, server: 1}}
  - {name: slow-name, per_minute: 15, delay_ms: 1000, site: {<<: *real, pages: 100..400, name_ms: 500..3000}}
  - {name: name-fails, per_minute: 3, delay_ms: 1000, site: {<<: *real, pages: 100..400, trouble: name-fails, trouble_for_s: 5..30}}
  - {name: error-503, per_minute: 6, delay_ms: 1000, site: {<<: *real, pages: 100..400, trouble: 503, trouble_after_s: 10..99, trouble_for_s: 5..60}}
  - {name: resets, per_minute: 3, delay_ms: 1000, site: {<<: *real, pages: 100..400, trouble: resets, trouble_after_s: 10..99, trouble_for_s: 5..60}}
  # These have no time in which to hide a wait for a third party.
  - {name: tiny, per_minute: 30, delay_ms: 1000, site: {<<: *real, pages: 5..50}}
  - {name: popular, per_minute: 30, sites: 50, delay_ms: 100, weight: 1..10, site: {pages: 10..30, tls: 1, latency_ms: 20..100}}

faults:
  - {at: 13m, do: kill, target: leader, for: 30s}
