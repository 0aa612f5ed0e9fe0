about: two crawls of 20,000 hosts, of which a thousand are endless, keep their limits for each host while nodes are killed
# A million hosts that all reach their limit:
#   --set groups.bytes.count=0 --set groups.pages.max_pages_per_host=2 --set groups.pages.max_slots=0 --set groups.pages.ignore_robots=true
#   --set 'groups.pages.site={hosts: 1000000, endless_hosts: 1000, pages: 3, kb: 2, links: 10, fresh: 2, latency_ms: 1}' --set duration=4m
#   --set 'random_faults={at: 5s, gap: 40s, choices: [{do: kill, target: holder, group: pages, disk: wipe, for: 2s}]}'
duration: 45s
drain: 10m
cluster: {coordinators: 3, workers: 5, env: [GOMAXPROCS=1]}
tenants: {count: 2}
watch: {status: 1s, partitions: 2s}
judge: {memory: true}

# Their slots keep them from ending before the faults do.
groups:
  - name: pages
    count: 1
    seed_list: true
    site: {hosts: 20000, endless_hosts: 20, pages: 3, images: 3, kb: 4, links: 30, latency_ms: 20}
    connections: 4
    max_slots: 64
    max_pages_per_host: 100
  - name: bytes
    count: 1
    seed_list: true
    site: {hosts: 20000, endless_hosts: 20, pages: 3, images: 3, kb: 4, links: 30, latency_ms: 20}
    connections: 4
    max_slots: 64
    max_bytes_per_host: 200000

random_faults:
  at: 2s
  gap: 6s
  choices:
    - {do: kill, target: holder, group: pages, disk: wipe, for: 2s}
    - {do: kill, target: holder, group: bytes, for: 2s}
    - {do: kill, target: worker, for: 2s}
    - {do: kill, target: leader, for: 2s}
