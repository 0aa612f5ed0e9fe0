# 313. Alerts stay silent in two outages, and one fires for good

Status: open
Still wrong: No alert fires while `--ledger-store` is away or a coordinator waits for room, and `FixityOverdue` goes by an earlier, shorter period.

**Found by** an independent check of the operator's tools.

**Showed as** described above.

**Cause.** The rules lack both cases, and the patrol keeps its deadline until the next round.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None in Go yet.
