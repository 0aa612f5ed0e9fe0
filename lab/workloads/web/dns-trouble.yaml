about: names that fail for half a minute, and then a resolver that does, while crawls run and arrive
# With workers killed meanwhile:  --set random_faults.at=2s
# With ten minutes of trouble:    --set faults.1.for=10m --set groups.known.site.trouble_for_s=600 --set duration=10m
duration: 130s
drain: 15m
dns: true
cluster: {coordinators: 3, workers: 3}
tenants: {count: 5}
watch: {status: 500ms, download: 2s}

groups:
  - {name: seed-fails, count: 3, delay_ms: 500, site: {pages: 10, latency_ms: 20, trouble: name-fails, trouble_for_s: 30}}
  - {name: seed-times-out, count: 3, delay_ms: 500, site: {pages: 10, latency_ms: 20, trouble: name-times-out, trouble_for_s: 30}}
  # Its name is needed again only by a new holder, or once the old answer has expired.
  - {name: known, count: 3, delay_ms: 1000, site: {pages: 120, latency_ms: 20, kb: 4, trouble: name-fails, trouble_after_s: 3, trouble_for_s: 30}}
  # These meet the resolver's outages with their seeds, or with hosts that they find later.
  - {name: arriving, count: 40, at: 50s, until: 130s, delay_ms: 1000, site: {pages: 4, hosts: 3, tls: 1, latency_ms: 20}}

faults:
  - {at: 60s, do: cut, target: resolver, for: 30s}
  - {at: 110s, do: drop, target: resolver, for: 30s}
random_faults:
  at: 1h
  gap: 8s
  choices: [{do: kill, target: holder, for: 2s}]
