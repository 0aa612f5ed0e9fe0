about: hosts and addresses that many crawls want, most of them weak, while a worker, the leader and then all nodes are killed
# Without the crashes:  --set 'faults=[]'
duration: 4m
drain: 10m
dns: true
cluster: {coordinators: 3, workers: 6}
tenants: {count: 50}
watch: {status: 2s, partitions: 10s}

groups:
  - {name: fifty-want, count: 50, until: 10s, sites: 1, delay_ms: 1000, site: {pages: 3, latency_ms: 50, kb: 4}}
  - {name: four-embed, count: 4, delay_ms: 1000, site: {pages: 3, latency_ms: 50, kb: 4, embeds: small, embedded_files: 50}}
  - {name: crawl-delay, count: 20, until: 20s, delay_ms: 1000, site: {pages: 3, latency_ms: 50, kb: 4, embeds: crawl-delay, embedded_files: 4}}
  # The host serves four requests a second, and the rest queue.
  - {name: weak-host, count: 100, until: 50s, delay_ms: 1000, site: {pages: 3, latency_ms: 50, kb: 4, embeds: weak, embedded_files: 6}}
  # The host answers 429 beyond twelve requests a second.
  - {name: limited, count: 80, until: 20s, delay_ms: 1000, site: {pages: 3, latency_ms: 50, kb: 4, embeds: limited, embedded_files: 20}}
  - {name: strong, per_minute: 120, delay_ms: 1000, site: {pages: 20, latency_ms: 50, kb: 4, embeds: strong, embedded_files: 10}}
  # One address, which serves twenty requests a second.
  - {name: weak-server, count: 200, until: 10s, delay_ms: 1000, site: {pages: 15, latency_ms: 200, kb: 4, server: 1, cores: 4}}
  # One address with 4% of the design target's crawls.
  - {name: platform, per_minute: 120, delay_ms: 1000, site: {pages: 20..60, latency_ms: 100..400, kb: 4, server: 2}}

faults:
  - {at: 60s, do: kill, target: holder, group: weak-host, disk: wipe, for: 10s}
  - {at: 100s, do: kill, target: leader, for: 10s}
  - {at: 150s, do: kill, target: all, for: 2s}
