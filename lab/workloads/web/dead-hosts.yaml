about: what crawls pay for hosts and pages that never answer, and for downloads that take long
duration: 10s
drain: 6m
dns: true
cluster: {workers: 3}
tenants: {count: 5}
watch: {status: 500ms}
judge: {memory: true}

groups:
  # Each of these has little to do but wait for five images on a dead host.
  - {name: resets, count: 2, delay_ms: 1000, site: {pages: 3, latency_ms: 20, embeds: resets, embedded_files: 5}}
  - {name: unavailable, count: 2, delay_ms: 1000, site: {pages: 3, latency_ms: 20, embeds: unavailable, embedded_files: 5}}
  - {name: hangs, count: 2, delay_ms: 1000, site: {pages: 3, latency_ms: 20, embeds: hangs, embedded_files: 5}}
  - {name: drops-packets, count: 2, delay_ms: 1000, site: {pages: 3, latency_ms: 20, embeds: drops-packets, embedded_files: 5}}
  - {name: name-fails, count: 2, delay_ms: 1000, site: {pages: 3, latency_ms: 20, embeds: name-fails, embedded_files: 5}}
  - {name: name-times-out, count: 2, delay_ms: 1000, site: {pages: 3, latency_ms: 20, embeds: name-times-out, embedded_files: 5}}
  - {name: name-is-missing, count: 2, delay_ms: 1000, site: {pages: 3, latency_ms: 20, embeds: name-is-missing, embedded_files: 5}}
  # Three pages always fail. The last of them is the crawl's last URL.
  - {name: failing-pages, count: 2, delay_ms: 1000, host_patience_s: 15, site: {pages: 30, latency_ms: 20, failing: 10}}
  - {name: failing-brisk, count: 2, connections: 4, delay_ms: 50, host_patience_s: 15, site: {pages: 100, latency_ms: 20, failing: 20}}
  - {name: dead-seed, count: 2, delay_ms: 1000, site: {pages: 3, latency_ms: 20, trouble: resets}}
  - {name: slow-download, count: 1, site: {pages: 1, kb: 3000, kb_per_second: 32}}
  # The first finds 100,000 dead hosts. The second is the same site without them.
  - {name: many-dead, count: 1, connections: 4, site: {pages: 5000, latency_ms: 50, dead_hosts: 20}}
  - {name: none-dead, count: 1, connections: 4, site: {pages: 5000, latency_ms: 50, embeds: name-is-missing}}
