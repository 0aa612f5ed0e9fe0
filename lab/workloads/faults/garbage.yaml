about: garbage is collected with no grace, under crashes, freezes and downloads
duration: 3m
drain: 3m
settle: 20s
cluster:
  coordinators: 3
  workers: 6
  racks: 3
  memory_mib: 256
  flags: [--gc-grace=0, --gc-period=3s, --seal-size=2MiB, --seal-age=4s, --keep-ended=5s]
tenants: {count: 10}
watch: {status: 500ms, download: 250ms}

groups:
  - name: giant
    count: 2
    background: true
    site: {hosts: 100, links: 200, latency_ms: 1000, kb: 16}
    connections: 2
    weight: 20
  - name: spilling # its frontier has objects of its own
    count: 1
    background: true
    site: {hosts: 20, links: 1000, fresh: 500, latency_ms: 1000, kb: 64}
  - name: large # its pages are objects of their own
    per_minute: 2
    site: {pages: 4, kb: 8000}
  - name: arriving
    per_minute: 120
    site: {pages: zipf 20..300, latency_ms: 20..200, redirects: 11, private: 17, flaky: 29, kb: 10}
    delay_ms: 100
  - name: steered
    per_minute: 20
    site: {pages: 100, latency_ms: 50, kb: 10}
    delay_ms: 100
    actions: [{after: 3s, do: suspend}, {after: 15s, do: resume}]

random_faults:
  at: 10s
  gap: 5s
  choices:
    - {do: kill, target: holder, for: 3s}
    - {do: kill, target: rack, disk: wipe, for: 8s}
    - {do: freeze, target: holder, for: 7s}
    - {do: freeze, target: holder, for: 2s}
    - {do: freeze, target: leader, for: 10s}
    - {do: kill, target: leader, for: 3s}
    - {do: kill, target: all, for: 1s}
