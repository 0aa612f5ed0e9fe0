about: one of the store's 12 disks is starved for a minute, and so is every listing
warmup: 15s
duration: 80s
drain: 40s
cluster: {coordinators: 3, workers: 6, slots: 32}
tenants: {count: 20}
watch: {status: 500ms, partitions: 60s, sample: 1}

# The ledger's backup and the packs lie on all disks. For the disk of an epoch's marker, set store.starved.holds to
# ledger/*/closed or ledger/*/claim, and for that of the reserve's marker to reserve/whole.
store:
  starved: {disks: 12, holds: "cluster/?????*", at: 20s, until: 80s}

groups:
  - {name: giant, count: 3, until: 2s, background: true, weight: 10, site: {hosts: 300, kb: 30, latency_ms: 800}}
  - {name: steady, count: 40, until: 5s, background: true, delay_ms: 500, site: {kb: 6, latency_ms: 50..300}}
  - {name: small, per_minute: 120, at: 18s, until: 70s, delay_ms: 100, site: {pages: 5..15, kb: 4, latency_ms: 20..100}}
