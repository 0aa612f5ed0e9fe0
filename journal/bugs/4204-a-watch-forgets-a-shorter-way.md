# 4204. A watch never saves the pages behind a shorter way

Status: mended

**Found by** an independent check of very large crawls.

**Showed as** a page within `max_depth` that no run saved, after the first run had stopped at `max_seconds` or `max_pages`. Nothing warned.

**Cause.** A crawl reads a saved page again when it finds a shorter way to it. The backlog took only the frontier's unsaved URLs, each at its first depth. Later runs skipped the page that had the shorter way.

**Fix.** `ReadPending` returns every item of the frontier. A URL enters the backlog by its shortest way, also if it failed. A saved page enters too if its record lies deeper, and a cut run's deeper record does not answer a listed way. A later run looks at the links of a cut run's page that it meets at a lesser depth. What no list can hold, such as the readings for a wider scope, marks the run as unlisted, so the next run searches its pages.

**Cost.** A later run may fetch such a page once more. A run that ends just after its scope has widened makes the next run search, and warn `backlog_incomplete`.

**Test.** The tests of `backlogdepths_test.go` in `internal/faulttest`.
