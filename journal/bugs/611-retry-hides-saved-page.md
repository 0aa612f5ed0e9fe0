# 611. A retry's error hides a saved page

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** follows. A retry's 404 hides a saved page, while a replaced error stays.

**Cause.** Downloads judged by a rule of their own which capture replaces another.

**Fix.** `index.Worth` is the one order of captures, which pruning, `only_new` and the downloads of retries ask.

**Test.** The scripts that showed it pass. `TestACaptureStandsOnlyForOneThatIsNoBetter` in `internal/archive/index` covers only the order.
