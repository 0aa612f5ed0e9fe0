about: the design target on the web of real-day; a quarter of the workers is lost after six minutes at 50,000 pages a second
# It is for `lab load` on separate machines with FLEET_DNS, where the rack is killed by other means.
# The crawls are those of design-target, and the sites and their troubles those of real-day.
warmup: 2m
duration: 8m30s
drain: 3m
dns: true
cluster: {coordinators: 3, workers: 1000, racks: 4}
tenants: {count: 2000}
watch: {status: 5s, partitions: 60s, list: 200ms, sample: 0.01}
judge: {share_5m: 0.9}

groups:
  # Giants fill the 60,000 slots that the others leave. They come last, so that third parties widen before the store begins to fill.
  - name: giant
    count: 100
    at: 60s
    until: 80s
    background: true
    site: {hosts: 2000, tls: 1, encoding: 1, latency_ms: 100, slow_after_ms: 3000, slow_ms: 950..1700}
    weight: 10..100
  - name: steady
    count: 9600
    until: 60s
    background: true
    delay_ms: 500..1500
    weight: 1..20
    site: &real {third_parties: 1, tls: 1, encoding: 1..2, latency_ms: 50..800, images: 6, server: 20..20000}

  # The new crawls come to 3,000 a minute.
  - &small {name: small, per_minute: 2079, at: 60s, delay_ms: 100..500, weight: 1..10, site: &short {<<: *real, pages: zipf 5..100}}
  - {<<: *small, name: plain, per_minute: 270, site: {<<: *short, tls: 0, encoding: 0}}
  - {<<: *small, name: platform, per_minute: 108, site: {<<: *short, server: 1}}
  - {<<: *small, name: slow-name, per_minute: 135, site: {<<: *short, name_ms: 500..3000}}
  - {<<: *small, name: name-fails, per_minute: 27, site: {<<: *short, trouble: name-fails, trouble_for_s: 5..30}}
  # These last long enough to meet their outage, and stop arriving in time to finish.
  - &ailing {name: error-503, per_minute: 54, at: 60s, until: 6m, delay_ms: 500,
             site: &long {<<: *real, pages: 80..120, redirects: 40, trouble: 503, trouble_after_s: 5..30, trouble_for_s: 5..60}}
  - {<<: *ailing, name: resets, per_minute: 27, site: {<<: *long, trouble: resets}}
  - {name: popular, per_minute: 300, at: 60s, sites: 500, delay_ms: 100, weight: 1..10, site: {pages: 3..10, tls: 1, latency_ms: 20..100}}
