# 5202. An alert is no change if its page was never run whole without it

Status: mended

**Found by** an independent check of the fix of [4902](4902-a-scripts-alert-is-no-change.md). Format 14 has it too.

**Showed as** no change for an alert that came and went, with `render: all`. Either the page had its script only during the alert, or it also named a script at a dead host, or one that robots.txt forbids.

**Cause.** Only a whole run recorded that it had built nothing. A page without scripts is not run. A script that can never be had makes every run incomplete.

**Fix.** A run that ends without some files records their URLs. When one of two captures has built lines and the other is unknown, the comparison reads the archive (`search/quiet.go`). The other has built nothing if its page has no scripts, or if its run has lacked only what the first has lacked too.

To count every such run as whole would be simpler, and wrong: a page whose data had failed once would seem to have lost all its text. A mark in the search index would need each collection to be indexed again.

**Cost.** A record for each incomplete run, and up to three reads of records for each such pair. Incomplete runs of earlier formats stay unknown.

**Test.** `TestAnAlertThatAScriptAddsAndTakesAwayIsTwoChanges` in `lab/e2e`, in Chromium.
