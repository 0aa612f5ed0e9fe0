about: every way of making a running crawl more polite, for cuts and crashes that are made by other means
# See journal/runs/failing-parts.md for the faults. End the last one 15 s before the run ends.
seed: 7411
duration: 270s
drain: 30s
cluster: {coordinators: 3, workers: 16, racks: 4}
watch: {status: 500ms, partitions: 500ms}

groups:
  # The new delay is longer than the 2 s that an order may take, and than a lease.
  - name: slowed
    per_minute: 150
    background: true
    site: {hosts: 3, latency_ms: 200..900, links: 8, kb: 1}
    actions: [{after: 6s, do: patch, delay_ms: 5000}, {after: 24s, do: cancel}]
  - name: narrowed
    per_minute: 120
    background: true
    site: {hosts: 2, latency_ms: 200..900, links: 12, kb: 1}
    connections: 4
    delay_ms: 2500
    actions: [{after: 7s, do: patch, connections: 1}, {after: 22s, do: cancel}]
  - name: borrowing
    per_minute: 14
    background: true
    site: {hosts: 90, latency_ms: 1300, links: 12, kb: 1}
    weight: 120
    actions: [{after: 10s, do: patch, delay_ms: 4000}, {after: 26s, do: cancel}]
  - name: wavering
    per_minute: 80
    background: true
    site: {hosts: 2, latency_ms: 200..900, links: 8, kb: 1}
    delay_ms: 3000
    actions: [{after: 5s, do: patch, delay_ms: 100}, {after: 9s, do: patch, delay_ms: 3000}, {after: 22s, do: cancel}]
  - name: halted
    per_minute: 80
    background: true
    site: {hosts: 2, latency_ms: 200..900, links: 8, kb: 1}
    actions: [{after: 5s, do: patch, delay_ms: 4000}, {after: 8s, do: suspend}, {after: 9s, do: resume}, {after: 20s, do: cancel}]
  - name: shared
    per_minute: 60
    sites: 60
    background: true
    site: {latency_ms: 200..500, links: 8, kb: 1}
    delay_ms: 100
    actions: [{after: 5s, do: patch, delay_ms: 3000}, {after: 18s, do: cancel}]
  # For an operator to set their hosts' delays meanwhile, which the audit does not judge.
  - name: bound
    per_minute: 60
    background: true
    site: {latency_ms: 200..900, links: 8, kb: 1}
    actions: [{after: 26s, do: cancel}]
