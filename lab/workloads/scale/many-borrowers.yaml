about: one divided crawl whose many borrowers are always told to hurry must never stand still for its sealing
# Each page leads to just one more of its host, so a holder always waits for its borrowers' results. It needs three idle cores.
warmup: 20s
duration: 5m
drain: 1m
cluster: {coordinators: 1, workers: 64, slots: 6, env: [GOMAXPROCS=1, FAIRSHARE_TEST_PARTS=8]}
store: {latency: 10ms, slow: 0.3}
watch: {status: 1s, partitions: 10s}
judge: {divided: true, standstill: 5s}

groups:
  - name: giant
    count: 1
    background: true
    seed_list: true
    site: {registry: [domains], hosts: 360, kb: 7, links: 5, fresh: 1, latency_ms: 300}
    delay_ms: 0
