about: 30,000 crawls are submitted in 30 s; all start within two minutes, and a minute after the burst new ones start within 2 s again
# Their delays differ and their sites embed the same third parties, which is what loads the gate. Their rests are long, so that one machine can serve the pages. It needs about 16 cores.
warmup: 90s
duration: 3m
drain: 2m
dns: true
cluster: {coordinators: 3, workers: 48, racks: 3, memory_mib: 1024}
tenants: {count: 2000}
watch: {status: 30s, partitions: 5m, sample: 0.01}
judge: {all_start: 90s, starts: true} # two minutes from the burst's beginning

groups:
  - name: burst
    count: 30000
    until: 30s
    background: true
    delay_ms: 5000..15000
    weight: 1..10
    site: &real {third_parties: 1, kb: 4, latency_ms: 50..800, server: 20..20000}
  - {name: small, per_minute: 600, at: 30s, delay_ms: 100..500, weight: 1..10, site: {<<: *real, pages: zipf 3..20}}
