about: polite crawls that are owed nearly all they can use, beside slow ones, on workers of three slots
# It misses its bar: see journal/10-the-strict-cap-on-slots.md. Try also --set cluster.workers=4 --set cluster.slots=8
warmup: 15s
duration: 325s
seed: 5
cluster: {coordinators: 1, workers: 10, slots: 3}
watch: {status: 2s, partitions: 10s}
judge: {share_5m: 0.9, busy: 0.9}
groups:
  - {name: pair, count: 6, background: true, site: {latency_ms: 50..400, links: 10, kb: 1}, connections: 2, weight: 50}
  - {name: resting, count: 8, background: true, site: {hosts: 3, latency_ms: 100..300, links: 10, kb: 1}, delay_ms: 100..300, weight: 50}
  - {name: slow, count: 3, background: true, site: {hosts: 20, latency_ms: 2000..20000, links: 10, kb: 1}, weight: 10}
  - {name: crumbs, count: 40, until: 10s, background: true, site: {latency_ms: 30..3000, links: 10, kb: 1}, delay_ms: 1000}
