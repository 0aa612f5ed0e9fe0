# ledger 13: a restarted coordinator's list lacked crawls that were shown as running

**How it showed.** In the recorded check, seed 9002, two crawls finished while the store was slow, so they were still shown as running. One coordinator then restarted.
It rightly said 503 when it was asked for one of them. But its list of the tenant's running crawls was empty, with a 200, while the others showed both as running for three more seconds. Nothing was lost.

**The cause.** A restarted coordinator has never seen the head that the store has. `hidesStop` is then false, so that readers of that crawl wait.
But `shownList` took that for a finish which is shown, and left the crawl out of the running ones. The list never read it, and so never waited.
`hiddenStops` made the same mistake, so that coordinator gave the crawl's place to another, and more were shown as running than `max_running` allows. Only a test has shown that.

**The fix.** Both now count such a crawl as one that may be running (`othersMayHideStop`). That does not hold before a new epoch has been witnessed, when every finished crawl in the ledger would take a place.

**Tests.** `TestARestartedCoordinatorsListLacksNoCrawlThatIsShownAsRunning` and `TestACrawlKeepsItsPlaceAtARestartedCoordinatorUntilItIsShownAsFinished`, in `internal/ledger/witness`, fail without the fix.
`TestACrawlThatFinishedInAnEarlierEpochTakesNoPlace` fails without its exception.

**The cost.** Such a coordinator answers 503 for the list of running crawls until the store has the finish, as it does for the crawl itself.
