about: the troubles of separate machines on one, among them pauses, distance, a slow disk and crowded addresses
# Its delay needs a network of its own, and it needs about two cores:
#     unshare -rn sh -c 'ip link set lo up && lab run real-machines'
warmup: 70s
duration: 375s
drain: 1m
dns: true
cluster: {coordinators: 3, workers: 4, slots: 128, round_trip: 20ms}
tenants: {count: 200}
watch: {status: 5s, partitions: 60s, list: 10s, sample: 0.05}
judge: {share_5m: 0.9, starts: true}

store:
  latency: 15ms
  starved: {disks: 12, holds: "cluster/?????*", at: 300s, until: 330s}

groups:
  # A third of these are at addresses with over 8 hosts, as in real-target.
  - &steady {name: steady, count: 200, until: 20s, background: true, delay_ms: 500..1500, weight: 1..20,
             site: &real {third_parties: 1, tls: 1, latency_ms: 50..800, kb: 3, images: 6, server: 2..1000}}
  - {<<: *steady, name: platform, count: 40, site: {<<: *real, latency_ms: 200..800, server: 1}}
  # These come as the warm-up ends. Their sites' first answers are far quicker than the rest.
  - {<<: *steady, name: cached, count: 30, at: 60s, until: 65s, site: {<<: *real, latency_ms: 300..500, cached_front: 1, server: 1001}}
  - &small {name: small, per_minute: 60, at: 40s, delay_ms: 100..500, weight: 1..10, site: &short {<<: *real, pages: zipf 5..30}}
  - {<<: *small, name: slow-name, per_minute: 6, site: {<<: *short, name_ms: 500..3000}}
  - {name: popular, per_minute: 40, at: 40s, sites: 20, delay_ms: 100, weight: 1..10, site: {pages: 3..10, tls: 1, kb: 3, latency_ms: 20..100}}

faults:
  - {at: 130s, do: stutter, target: sites, pause: 1500ms, every: 2s, for: 20s}
  - {at: 200s, do: stutter, target: worker, count: 3, pause: 600ms, every: 1s, for: 15s}
  - {at: 260s, do: stutter, target: leader, pause: 300ms, every: 400ms, for: 20s}
