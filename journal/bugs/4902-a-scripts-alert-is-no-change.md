# 4902. An alert that a script adds or takes away is never a change

Status: mended

**Found by** an independent check of collections.

**Showed as** an empty list of changes, although a page's script had shown "Boil your water" in the second of three runs with `render: all`.

**Cause.** A page that was run and gained no line left no record. So it looked like a page that was not run, whose built lines are rightly not compared.

**Fix.** A whole run that adds no line leaves a record that says so. A run that was cut short, lacked its data or stayed at a wall does not. The search index keeps such captures in a portion of their own, so a list knows of each capture without reading it. Putting the mark into the version would have made two hits of one text.

**Cost.** One record of some hundred bytes for each such page, and a further portion for each part of its crawl. Captures of earlier formats stay unknown.

**Test.** `TestAnAlertThatAScriptAddsAndTakesAwayIsTwoChanges` in `lab/e2e`, in Chromium, and `TestLinesThatAScriptAddsOrTakesAwayAreAChangeUnlessThePageWasNotRun` in `internal/faulttest`.
