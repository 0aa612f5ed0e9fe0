# Every coordinator reports on the whole cluster, so these rules take the max over
# them, not the sum. docs/troubleshooting.md says what to do about each alert.
groups:
  - name: fairshare-promises
    rules:
      - alert: FairshareCrawlDamaged
        expr: max by (job) (fairshare_crawls_paused{reason=~"damaged_state|internal_error|crashed_worker|secret_changed"}) > 0
        labels: {severity: page, promise: saved-once}
        annotations:
          summary: A crawl is paused because its stored state is damaged or cannot be decrypted, or its work crashed.
      - alert: FairshareArchiveDamaged
        expr: max by (job) (fairshare_crawls_damaged) > 0
        for: 5m
        labels: {severity: page, promise: saved-once}
        annotations:
          summary: Saved pages are damaged or missing, and no replica has restored them. Run 'fairshare list --warning damaged'.
      - alert: FairshareObjectsRepaired
        expr: max by (job, in) (fairshare_objects_repaired_total) > max by (job, in) (fairshare_objects_repaired_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: Damaged objects have been written again. Nothing is lost, but look at the disks.
      - alert: FairshareFixityOverdue
        expr: max by (job) (fairshare_fixity_overdue_seconds) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Some sealed files have not been checked within --fixity-period.
      - alert: FairshareReplicaBehind
        expr: max by (job) (fairshare_replica_lag_seconds) > 3600
        labels: {severity: warning}
        annotations:
          summary: The replica has been away or behind for an hour. The leader's log says why.
      - alert: FairshareCommitsRejected
        # Each coordinator counts its own. A few follow any freeze; a steady stream is wasted work.
        expr: sum by (job) (rate(fairshare_commits_rejected_total[5m])) > 0.1
        for: 15m
        labels: {severity: warning, promise: one-holder}
        annotations:
          summary: Workers keep committing under leases that they have lost.
      - alert: FairshareLeasesExpiring
        expr: sum by (job) (increase(fairshare_leases_expired_total[5m])) > 0
        for: 30m
        labels: {severity: warning, promise: one-holder}
        annotations:
          summary: Workers keep losing their leases.
      - alert: FairshareRecoverySlow
        expr: max by (job) (fairshare_stray_partitions) > 0 or max by (job) (fairshare_longest_recovery_seconds) > 300
        for: 1m
        labels: {severity: warning, promise: one-holder}
        annotations:
          summary: Crawls have no holder, or have saved nothing since they lost one.
      - alert: FairshareShareNotMet
        expr: max by (job) (fairshare_crawls_short_of_share) > 0
        for: 5m
        labels: {severity: warning, promise: fair-share}
        annotations:
          summary: "{{ $value }} crawls got less than 90% of their share over five minutes."
      - alert: FairshareStartsSlow
        expr: |
          max by (job) (
            1 - rate(fairshare_start_seconds_bucket{le=~"2(\\.0)?"}[30m]) / ignoring (le) rate(fairshare_start_seconds_count[30m])
          ) > 0.01
        for: 10m
        labels: {severity: warning, promise: quick-start}
        annotations:
          summary: "{{ $value | humanizePercentage }} of new crawls wait more than 2 s for their first request."
      - alert: FairshareFull
        expr: max by (job) (fairshare_crawls{state="running"} / ignoring (state) fairshare_max_running) > 0.9
        for: 30m
        labels: {severity: warning, promise: quick-start}
        annotations:
          summary: Nearly as many crawls run as may. Further ones will be queued.
      - alert: FairshareCountFell
        expr: max by (job) (increase(fairshare_regressions_total[1h])) > 0
        labels: {severity: page, promise: honest-counts}
        annotations:
          summary: A crawl's count, or its fencing token, fell in the ledger.

  - name: fairshare-machinery
    rules:
      - alert: FairshareNoLeader
        expr: max by (job) (fairshare_leader) == 0 or absent(fairshare_leader)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No coordinator leads. Run 'fairshare ledger status'.
      - alert: FairshareCoordinatorDown
        expr: up{job="fairshare"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Restart no other coordinator meanwhile."
      - alert: FairshareStoreFailing
        expr: max by (job) (fairshare_workers_store_failing) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} workers cannot upload to the store."
      - alert: FairshareLedgerCopyStuck
        expr: max by (job) (fairshare_witness_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The ledger cannot be copied to the store, so no count moves and no change is confirmed.
      - alert: FairshareCoordinatorOut
        expr: (changes(fairshare_ledger_revision[5m]) == 0) and on (job) (max by (job) (changes(fairshare_ledger_revision[5m])) > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but does not follow the ledger. Run 'fairshare ledger status'."
      - alert: FairshareWebFailing
        expr: max by (job) (fairshare_workers_web_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers reach no site. Check their route to the web and their resolver."
      - alert: FairshareNothingSaved
        expr: max by (job) (rate(fairshare_pages_saved_total[10m])) == 0 and max by (job) (fairshare_slots_demanded) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Crawls have work, but no page is being committed.
      - alert: FairshareWorkersBusy
        expr: max by (job) (fairshare_worker_cpu_mean_ratio) > 0.85
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Workers run out of CPU before they run out of slots.
