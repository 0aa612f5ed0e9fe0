# A restarted coordinator's list lacks crawls that are shown as running

**This bug is open.** It was found independently.

**How it showed.** In the recorded check, seed 9002, two crawls finished while the store was slow, so they were still shown as running. One coordinator then restarted.
It rightly said 503 when it was asked for one of them. But its list of the tenant's running crawls was empty, with a 200, while the others showed both as running for three more seconds. Nothing was lost.

**The cause.** A restarted coordinator has never seen the head that the store has. `hidesStop` is then false, so that readers of that crawl wait.
But `shownList` takes that for a finish which is shown, and leaves the crawl out of the running ones. The list never reads it, and so never waits.
`hiddenStops` makes the same mistake, so that coordinator gives the crawl's place to another, and more are shown as running than `max_running` allows. Only the test has shown that.

**What shows it.** `TestARestartedCoordinatorsListLacksNoCrawlThatIsShownAsRunning` and `TestACrawlKeepsItsPlaceAtARestartedCoordinatorUntilItIsShownAsFinished`, in `internal/ledger/witness`. Both are expected to fail.

**A fix** would have both count such a crawl as one that may be running. That has not been tried.
