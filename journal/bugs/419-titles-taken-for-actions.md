# 419. A town's page about trash is taken for an action

Status: a limit

**Found by** an independent check of ordinary sites.

**Showed as** `/341/Trash` and `/215/Vote` left out, with a warning.

**Cause.** Any such word beside an id was taken for a command.

**Fix.** A path that is only a number and a word with a capital is a page, unless the crawl is signed in. The rest has no fix: `/eishockey/del/12345` is spelt as `/comment/del/12345` is, and only asking could tell them apart, which would delete the comment.

**Cost.** A site that lets strangers delete by a GET for `/341/Delete` gets that request.

The rest is among [the limits](../../docs/limits.md#requests-that-change-a-site).

**Test.** `TestAPageThatIsNamedLikeACommandIsFetched` in `internal/crawl`.
