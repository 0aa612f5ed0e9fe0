about: the design target's 3,000 new crawls a minute on the real web, with sites small enough for one machine
# Third parties see as many new crawls as at the design target. The crawls are a tenth as long as those of real-day,
# so a wait for a third party shows ten times as much in their stretch.
warmup: 6m
duration: 12m
drain: 5m
dns: true
cluster: {coordinators: 3, workers: 30, racks: 3}
tenants: {count: 2000}
watch: {status: 4s, partitions: 60s, download: 5s, sample: 0.25}

groups:
  - {name: giant, count: 10, until: 10s, background: true, weight: 1..100, site: {hosts: 400, kb: 8, latency_ms: 100, slow_after_ms: 3000, slow_ms: 4000..9000}}
  - name: small
    per_minute: 2880
    delay_ms: 1000
    site: &real {third_parties: 1, tls: 1, encoding: 1..2, pages: 10..40, kb: 8, latency_ms: 50..800, images: 6, sitemap: 50, server: 20..20000}
  - {name: platform, per_minute: 120, delay_ms: 1000, site: {<<: *real, server: 1}}

faults:
  - {at: 9m, do: kill, target: leader, for: 30s}
