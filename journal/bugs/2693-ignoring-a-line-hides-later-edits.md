# 2693. Ignoring a long line hides later edits to it

Status: mended

**Found by** an independent check of changes.

**Shows as** no change, whatever is edited after the 80th character of a paragraph for which somebody chose *Ignore this line*.

**Cause.** The pattern had only the line's start.

**Fix.** The pattern has the whole line. A pattern may now have 1,000 bytes, and a longer one is refused with the reason.

**Test.** `TestAnIgnoredParagraphCountsAgainOnceItIsEdited` in `internal/faulttest`.
