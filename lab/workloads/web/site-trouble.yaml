about: sites that fail for half a minute, in every way, and must still be archived whole
# With workers killed meanwhile:  --set random_faults.at=2s
# With ten minutes of trouble:    --set 'groups.*.site.trouble_for_s=600' --set duration=10m
duration: 40s
drain: 15m
cluster: {coordinators: 3, workers: 3}
tenants: {count: 5}
watch: {status: 500ms, download: 2s}

# These have the default politeness, except where the name says "brisk".
groups:
  - {name: robots-500, count: 3, delay_ms: 1000, site: {pages: 30, latency_ms: 20, trouble: 500, trouble_for_s: 30}}
  - {name: after-robots, count: 3, delay_ms: 1000, site: {pages: 30, hosts: 3, latency_ms: 20, trouble: resets, trouble_after_s: 1, trouble_for_s: 30}}
  - {name: error-500, count: 3, delay_ms: 1000, site: {pages: 30, latency_ms: 20, trouble: 500, trouble_after_s: 3..9, trouble_for_s: 30}}
  - {name: error-503, count: 3, delay_ms: 1000, site: {pages: 30, latency_ms: 20, trouble: 503, trouble_after_s: 3..9, trouble_for_s: 30}}
  - {name: resets, count: 3, delay_ms: 1000, site: {pages: 30, tls: 1, latency_ms: 20, trouble: resets, trouble_after_s: 3..9, trouble_for_s: 30}}
  - {name: hangs, count: 3, delay_ms: 1000, site: {pages: 30, latency_ms: 20, trouble: hangs, trouble_after_s: 3..9, trouble_for_s: 30}}
  # The trouble begins when only one page is left.
  - {name: last-page, count: 3, delay_ms: 1000, site: {pages: 5, latency_ms: 20, trouble: 503, trouble_after_s: 5, trouble_for_s: 30}}
  - {name: brisk-503, count: 3, connections: 2..8, delay_ms: 50, site: {pages: 600, latency_ms: 50, kb: 4, trouble: 503, trouble_after_s: 2, trouble_for_s: 30}}
  # It is owed more than one worker's slots, so other workers meet the trouble too.
  - {name: brisk-wide, count: 1, weight: 100, connections: 2, site: {hosts: 60, pages: 20, latency_ms: 1000, kb: 4, trouble: resets, trouble_after_s: 9, trouble_for_s: 30}}
  - {name: brisk-shared, count: 4, sites: 1, delay_ms: 50, site: {pages: 60, latency_ms: 20, trouble: 503, trouble_after_s: 5, trouble_for_s: 30}}
  # These sites answer 429 without Retry-After.
  - {name: brisk-limited, count: 4, connections: 1..8, site: {pages: 150, latency_ms: 20, kb: 4, limit_per_second: 4}}

random_faults:
  at: 1h
  gap: 8s
  choices:
    - {do: kill, target: holder, for: 2s}
    - {do: kill, target: holder, disk: wipe, for: 8s}
