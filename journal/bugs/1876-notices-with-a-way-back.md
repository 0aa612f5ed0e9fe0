# 1876. Notices that link back to their own page give no warning

Status: mended

**Found by** an independent check of sessions and signed-in crawls.

**Showed as** "Please begin a search" on every page, without `same_answer`, if the notice had a link such as `/search?next=/a`.

**Cause.** That link made each notice differ from the others.

**Fix.** A page with such a link is compared by its words alone.

**Test.** `TestNoticesThatDifferOnlyByTheirWayBackAreTheSameAnswer` in `internal/web/novelty`.
