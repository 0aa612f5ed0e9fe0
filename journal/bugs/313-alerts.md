# 313. Alerts stay silent in two outages, and one fires for good

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** no alert while `--ledger-store` was away or a coordinator waited for room, and `FixityOverdue` after the period was made longer.

**Cause.** The rules lacked both cases. The patrol kept its deadline until the next round.

**Fix.** The alerts `LedgerCopyStuck` and `CoordinatorOut`. The deadline follows the present period. An upload no longer fires `CrawlDamaged`.

**Cost.** None.

**Test.** `deploy/prometheus/alerts_test.yml`, and `TestNothingIsOverdueByAPeriodThatHasBeenMadeLonger` in `internal/coordinator/upkeep`.
