# 153. After a lifted limit, checks of cookies count as failures

Status: mended

**Found by** an independent check that recorded clients' calls.

**Showed as** 30 of 30 articles saved, and yet 3 failures and 3 for `redirect_loop`.

**Cause.** `dropLink` puts off both the held page and its check, which is then no longer awaited, and so is committed as discovered. It returns with its old chain, and finds no page that waits for it. Since `discovered` never falls, it needs an outcome.

**Fix.** The check stays awaited and is parked, and its page stays held, so both go on where they were. The page is put off only when the crawl has nothing else left. If that finish is taken back, the check waits for its page as after a change of holder.

**Cost.** The target of a stopped temporary redirect is no longer counted as pending. Its page is.

**Test.** `TestALimitThatIsLiftedLeavesNoTraceOnPagesBehindChecks` in `internal/partition`.
