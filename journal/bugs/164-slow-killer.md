# 164. A crawl that kills slowly is stopped late

Status: open
Still wrong: A crawl that kills its workers slowly and leaves no evidence is stopped only after 120 deaths.

**Found by** sorting `docs/limits.md` against the brief.

**Showed as** neighbours that lose their holder again and again.

**Cause.** Until then it looks like a crawl whose workers are killed from outside ([entry 73](../73-three-late-verdicts.md)).

**Fix.** None was attempted. Statistics over the whole cluster might tell the two apart sooner.

**Test.** `TestCrawlThatKillsSlowlyWithoutEvidenceIsStopped` in `internal/ledger` has an expected failure.
