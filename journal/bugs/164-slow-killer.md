# 164. A crawl that kills slowly is stopped late

Status: open
Still wrong: A crawl that kills its workers slowly and leaves no evidence is stopped only after 120 deaths.

**Found by** sorting `docs/limits.md` against the brief.

**Showed as** neighbours that lose their holder again and again.

**Cause.** Until then it looks like a crawl whose workers are killed from outside ([entry 73](../73-three-late-verdicts.md)).

**Fix.** [A trial after 28 deaths](../experiments/164-try-after-28-deaths.patch) was tried, and not kept. It stopped the killer within 30. But in six of the ten storms of `TestKillsFromOutsideCostNoCrawlAnything`, innocent crawls then spent up to 40 s in cells.
No count does better, nor do statistics over the cluster. One of those storms kills whichever worker holds a certain crawl, 100 times in a row, and the ledger then sees just what it would if that crawl were the killer. Only a trial tells them apart, and that is the cost which the test forbids.

**Test.** `TestCrawlThatKillsSlowlyWithoutEvidenceIsStopped` in `internal/ledger` has an expected failure.
