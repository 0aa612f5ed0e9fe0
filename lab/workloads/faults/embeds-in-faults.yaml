about: crawls whose links must leave room for embeds within max_pages, while their holders are killed
duration: 25s
drain: 90s
dns: true
cluster: {workers: 4}
tenants: {count: 5}
watch: {status: 500ms}

groups:
  - {name: own, count: 20, until: 20s, site: {images: 1, latency_ms: 20..100, kb: 3}, connections: 1..8, delay_ms: 1..50, max_pages: 20..200}
  - {name: wide, count: 4, until: 10s, site: {hosts: 30, images: 2, redirects: 7, latency_ms: 200, kb: 3}, connections: 4, weight: 50, max_pages: 500..1500}
  - {name: elsewhere, count: 10, until: 20s, site: {embeds: strong, embedded_files: 40, latency_ms: 20, kb: 3}, delay_ms: 20, max_pages: 30..120}
  - {name: dead, count: 4, until: 10s, site: {embeds: resets, embedded_files: 40, latency_ms: 20, kb: 3}, delay_ms: 20, max_pages: 30}

faults:
  - {at: 4s, do: kill, target: holder, group: wide, for: 2s}
  - {at: 10s, do: kill, target: worker, count: 2, for: 2s}
  - {at: 18s, do: kill, target: holder, group: own, disk: wipe, for: 2s}
