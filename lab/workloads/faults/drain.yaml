about: workers are stopped with SIGTERM one after another, and nothing may be fetched twice
duration: 20s
cluster: {workers: 4}
judge: {no_refetch: true}

groups:
  - name: steady
    count: 30
    until: 2s
    site: {pages: 150..200, latency_ms: 30..80}
    delay_ms: 50
  - name: wide
    count: 1
    site: {hosts: 50, pages: 40, latency_ms: 800}
    connections: 2

faults:
  - {at: 4s, do: term, target: holder, group: wide, for: 2s}
  - {at: 9s, do: term, target: holder, for: 2s}
  - {at: 14s, do: term, target: holder, disk: wipe, for: 2s}
