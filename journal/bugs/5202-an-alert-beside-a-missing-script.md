# 5202. An alert is no change if its page was never run whole without it

Status: open

**Found by** an independent check of the fix of [4902](4902-a-scripts-alert-is-no-change.md). Format 14 has it too.

**Showed as** no change for an alert that came and went, with `render: all`. Either the page had its script only during the alert, or it also named a script at a dead host, or one that robots.txt forbids.

**Cause.** Only a whole run records that it has built nothing. A page without scripts is not run. A script that can never be had makes every run incomplete.

**Fix.** None has been tried. The indexer could mark a page without scripts as having built nothing. An incomplete run could record what it lacked, and count against a run that lacked the same. The search index has only one flag for a capture's run, so that needs a new field there.

To count such a run as whole would be simpler, and wrong: a page whose data had failed once would seem to have lost all its text.

**Test.** `TestAnAlertIsTwoChangesBesideAScriptThatCannotBeHad` in `lab/e2e` shows the case of robots.txt.
