# 2330. A counter is sent because it looks like a list's batch

Status: mended

**Found by** an independent check.

**Showed as** 49 requests to a counter of views, where format 12 sent none. A button posted `action=load_posts` and `action=pvc` to one URL.

**Cause.** A pager's further calls needed no decoy if they had its URL's shape, which leaves out the body and most values. A POST needed no tripwire if it differed from a saved one only in words with a digit, such as a digest or `%22pvc`.

**Fix.** A call goes without its test only if it [fits the pattern](../244-which-calls-are-batches.md) of those that have passed, and no refused call does.

**Cost.** A list whose cursor is no number takes up to three loads more.

**Test.** `TestACounterIsNotSentForLookingLikeAListsBatch` in `internal/renderer/browser`.
