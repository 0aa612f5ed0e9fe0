# 179. A deleted crawl returns without files, and later runs rely on it

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a new run with `only_new` that saved 1 of 13 pages, without a warning, after the ledger had been taken back to before a deletion.

**Cause.** A user's deletion erases files before a snapshot of the ledger has it. A ledger that gives up its latest changes then has the crawl again, and nothing looked at its files before the next round of checks.

**Fix.** Before it erases, the leader names the crawls in a note under `erasing/`, which stays until a snapshot has their deletion. A new leader has those verified that are alive (`upkeep/erasures.go`). So they warn `damaged`, and no later run relies on them. [Until then no crawl reads their collections](../170-unknown-means-keep.md). To wait for the snapshot instead would free each deleted crawl's room up to five minutes later. A full store takes no note, which is a part of [133](133-reads-show-unconfirmed-changes.md).

**Cost.** One small object for up to 256 deletions at a time, and one listing in each term.

**Test.** `TestADeletedCrawlThatComesBackWithoutItsFilesWarnsAndIsNotReliedOn` in `internal/faulttest`.
