about: crawls whose delay is lengthened again and again, for cuts between their holders and the leader that are made by other means
# See ../../journal/checked-on-vms-last.md. End the last cut 10 s before the run ends.
seed: 311
duration: 150s
drain: 30s
cluster: {coordinators: 3, workers: 16, racks: 4}
watch: {status: 500ms, partitions: 500ms}

groups:
  - name: reined
    per_minute: 120
    background: true
    site: {hosts: 4, latency_ms: 200..900, links: 8, kb: 1}
    actions: [{after: 6s, do: patch, delay_ms: 1500}, {after: 20s, do: cancel}]
  - name: control # the same delay from the start
    per_minute: 120
    background: true
    site: {hosts: 4, latency_ms: 200..900, links: 8, kb: 1}
    delay_ms: 1500
    actions: [{after: 20s, do: cancel}]
