# 2521. A divided crawl fails a check of cookies that gives no sign of leading back

Status: open
Still wrong: A divided crawl saves a redirect in place of its page, if the page sends new visitors through another domain with neither a cookie nor its own domain in the query. The crawl warns `redirect_loop`.

**Found** while designing [entry 265](../265-a-partition-as-a-part.md).

**Cause.** A held redirect cannot wait for another part, so its part must follow the chain itself, and the target is then requested twice. That would use up a link that works only once, with no warning. So the part follows only the chains that show a way back.

**Fix.** None was attempted. The other part could mail back the outcome of the target, but circles of redirects would then wait for each other ([entry 271](../271-the-model-with-garbage-and-redirects.md)).

**Test.** The case "with neither" of `TestAPageThatComesBackThroughAnotherPartIsSavedAsThePage` in `internal/partition` is expected to fail.
