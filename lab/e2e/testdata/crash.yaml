about: one worker is frozen past its lease, and later all are killed
duration: 1s
drain: 40s
cluster: {workers: 3}
watch: {status: 250ms, partitions: 250ms}

groups:
  - name: steady
    count: 12
    site: {pages: 120, latency_ms: 20, kb: 6}
    delay_ms: 100

faults:
  - {at: 1500ms, do: freeze, target: holder, group: steady, for: 6s}
  - {at: 9500ms, do: kill, target: worker, count: 3, for: 500ms}
