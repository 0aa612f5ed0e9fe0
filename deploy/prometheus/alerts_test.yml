# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: one start in twenty is slow, as each of two coordinators reports
    interval: 1m
    input_series:
      - {series: 'fairshare_start_seconds_bucket{job="fairshare",instance="c1",le="2"}', values: 0+19x60}
      - {series: 'fairshare_start_seconds_count{job="fairshare",instance="c1"}', values: 0+20x60}
      - {series: 'fairshare_start_seconds_bucket{job="fairshare",instance="c2",le="2.0"}', values: 0+19x60}
      - {series: 'fairshare_start_seconds_count{job="fairshare",instance="c2"}', values: 0+20x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: FairshareStartsSlow
        exp_alerts:
          - exp_labels: {job: fairshare, severity: warning, promise: quick-start}
            exp_annotations: {summary: 5% of new crawls wait more than 2 s for their first request.}

  - name: a change of leader is no alarm, and the loss of all is
    interval: 1m
    input_series:
      - {series: 'fairshare_leader{job="fairshare",instance="c1"}', values: 1+0x4 0+0x20}
      - {series: 'fairshare_leader{job="fairshare",instance="c2"}', values: 0+0x4 1+0x4 0+0x15}
    alert_rule_test:
      - {eval_time: 8m, alertname: FairshareNoLeader}
      - eval_time: 13m
        alertname: FairshareNoLeader
        exp_alerts:
          - exp_labels: {job: fairshare, severity: page}
            exp_annotations: {summary: No coordinator leads. Run 'fairshare ledger status'.}

  - name: a crawl at its own limit wakes nobody
    interval: 1m
    input_series:
      - {series: 'fairshare_crawls_paused{job="fairshare",reason="max_frontier"}', values: 3+0x10}
      - {series: 'fairshare_crawls_paused{job="fairshare",reason="quota"}', values: 1+0x10}
      - {series: 'fairshare_crawls_paused{job="fairshare",reason="source_failed"}', values: 1+0x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: FairshareCrawlDamaged}

  - name: damage that is restored in time wakes nobody, and damage that stays does
    interval: 1m
    input_series:
      - {series: 'fairshare_crawls_damaged{job="fairshare"}', values: 1 1 0+0x7 1+0x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: FairshareArchiveDamaged}
      - eval_time: 17m
        alertname: FairshareArchiveDamaged
        exp_alerts:
          - exp_labels: {job: fairshare, severity: page, promise: saved-once}
            exp_annotations: {summary: "Saved pages are damaged or missing, and no replica has restored them. Run 'fairshare list --warning damaged'."}

  - name: a stuck copy and a coordinator that waits are noticed, and an upload is not
    interval: 1m
    input_series:
      - {series: 'fairshare_witness_lag_seconds{job="fairshare"}', values: 0+60x20}
      - {series: 'fairshare_ledger_revision{job="fairshare",instance="c1"}', values: 1+60x20}
      - {series: 'fairshare_ledger_revision{job="fairshare",instance="c2"}', values: 0+0x20}
      - {series: 'fairshare_crawls_paused{job="fairshare",reason="uploading"}', values: 1+0x20}
    alert_rule_test:
      - {eval_time: 15m, alertname: FairshareCrawlDamaged}
      - eval_time: 15m
        alertname: FairshareLedgerCopyStuck
        exp_alerts:
          - exp_labels: {job: fairshare, severity: page}
            exp_annotations: {summary: "The ledger cannot be copied to the store, so no count moves and no change is confirmed."}
      - eval_time: 15m
        alertname: FairshareCoordinatorOut
        exp_alerts:
          - exp_labels: {job: fairshare, instance: c2, severity: warning}
            exp_annotations: {summary: "c2 runs, but does not follow the ledger. Run 'fairshare ledger status'."}
