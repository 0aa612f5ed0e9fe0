about: divided crawls of cross-linked domains lose their parts, their roots, the leader and the ledger's disks, while garbage is collected with no grace
duration: 100s
drain: 3m
settle: 10s
cluster:
  coordinators: 3
  workers: 5
  racks: 2
  env: [FAIRSHARE_TEST_PARTS=4]
  flags: [--gc-grace=0, --gc-period=2s, --seal-size=2MiB, --seal-age=4s, --keep-ended=10s]
tenants: {count: 3}
watch: {status: 250ms, partitions: 500ms, list: 1s, download: 2s}
judge: {divided: true, collected: true}

groups:
  - name: whole # It outlasts most faults, and must end with every page.
    count: 1
    seed_list: true
    site: {registry: [moved], hosts: 2000, pages: 300, uneven: 1, kb: 2, links: 20, fresh: 3, latency_ms: 300, redirects: 11, images: 13}
    delay_ms: 0
    connections: 1
    max_slots: 40
  - name: limited
    per_minute: 12
    seed_list: true
    site: {registry: [domains], hosts: 200, pages: 200, uneven: 1, kb: 2, links: 20, fresh: 3, latency_ms: 200, images: 5}
    max_pages: 50..600
    max_slots: 8
  - name: steered
    per_minute: 8
    seed_list: true
    site: {registry: [moved], hosts: 100, pages: 60, uneven: 1, kb: 2, links: 20, fresh: 3, latency_ms: 200}
    max_slots: 8
    actions: [{after: 2s, do: suspend}, {after: 6s, do: resume}, {after: 8s, do: patch, max_slots: 20, weight: 30}]
  - name: regretted
    per_minute: 4
    seed_list: true
    site: {registry: [domains], hosts: 200, pages: 200, uneven: 1, kb: 2, links: 20, fresh: 3, latency_ms: 200}
    max_slots: 8
    actions: [{after: 4s, do: cancel}]
  - {name: large, per_minute: 2, site: {pages: 3, kb: 8000}} # Its pages are objects of their own.

faults:
  - {at: 4s, do: snapshot, target: coordinator, count: 3}
  - {at: 8s, do: kill, target: holder, group: whole, disk: wipe, for: 3s}
  - {at: 16s, do: kill, target: root, group: whole, for: 3s}
  - {at: 24s, do: kill, target: leader, for: 3s}
  - {at: 32s, do: freeze, target: root, group: whole, for: 7s}
  - {at: 44s, do: kill, target: coordinator, count: 3, disk: rollback, for: 2s}
  - {at: 56s, do: freeze, target: holder, for: 7s}
  - {at: 68s, do: kill, target: coordinator, count: 3, disk: wipe, for: 2s}
  - {at: 74s, do: restore, target: coordinator}
  - {at: 90s, do: kill, target: all, for: 1s}
