about: real-day with pages of real weight and the default politeness, which reports the wait for a page and for a site
# An article has 36 pictures and shares 42 files, so the sites have fewer pages than real-day's, for about as many URLs.
# It needs Chromium. Its renderer counts in the pages per CPU-second.
# It saves about 60 GB, or an eighth of that with --set 'groups.*.site.file_kb=4'.
warmup: 6m
duration: 20m
drain: 20m
dns: true
cluster: {coordinators: 3, workers: 30, racks: 3, renderers: 1, browsers: 4}
tenants: {count: 400}
watch: {status: 4s, partitions: 60s, download: 5s}
judge: {starts: true, stretch: 1.2}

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
    site: &real {third_parties: 1, tls: 1, encoding: 1..2, latency_ms: 50..800, images: 6, server: 20..20000}

  # These come to 300 a minute.
  - {name: page, per_minute: 150, default_politeness: true, site: &news {<<: *real, images: 0, real_weight: 1, pages: 1}}
  - {name: site, per_minute: 110, default_politeness: true, site: {<<: *news, pages: 2..20, redirects: 10}}
  - {name: outlet, per_minute: 1, default_politeness: true, site: {<<: *news, pages: 300, latency_ms: 50}}
  - {name: platform, per_minute: 12, default_politeness: true, site: {<<: *news, pages: 1..10, server: 1}}
  - {name: slow-name, per_minute: 15, default_politeness: true, site: {<<: *news, pages: 1..10, name_ms: 500..3000}}
  - {name: name-fails, per_minute: 3, default_politeness: true, site: {<<: *news, pages: 1..10, trouble: name-fails, trouble_for_s: 5..30}}
  - {name: error-503, per_minute: 6, default_politeness: true, site: {<<: *news, pages: 2..6, trouble: 503, trouble_after_s: 2..9, trouble_for_s: 5..60}}
  - {name: resets, per_minute: 3, default_politeness: true, site: {<<: *news, pages: 2..6, trouble: resets, trouble_after_s: 2..9, trouble_for_s: 5..60}}
  - {name: popular, per_minute: 30, sites: 50, delay_ms: 100, weight: 1..10, site: {pages: 10..30, tls: 1, latency_ms: 20..100}}

  # Cheap forms of lab/sites/heavy, which have no stretch. A themed site's scripts load nothing, so its pages are sampled.
  # Each page of a routed site fetches data of its own, so all are rendered.
  - {name: themed, per_minute: 10, default_politeness: true, site: {<<: *real, pages: 10..40, scripts: 1}}
  - {name: routed, per_minute: 5, default_politeness: true, site: {<<: *real, pages: 5..20, built: 1}}

faults:
  - {at: 13m, do: kill, target: leader, for: 30s}
