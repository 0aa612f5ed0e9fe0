# 2521. A divided crawl fails a check of cookies that gives no sign of leading back

Status: mended

**Found** while designing [entry 265](../265-a-partition-as-a-part.md).

**Cause.** A held redirect cannot wait for another part, so its part must follow the chain itself, and the target is then requested twice. That would use up a link that works only once, with no warning. So the part follows only the chains that show a way back.

**Fix.** [Entry 335](../335-letters-between-parts.md): only the part that has a URL asks for it, and a held redirect waits for that part's letter.

**Test.** `TestAPageThatComesBackThroughAnotherPartIsSavedAsThePage` in `internal/partition`.
