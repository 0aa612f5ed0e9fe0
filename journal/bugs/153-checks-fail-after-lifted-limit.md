# 153. After a lifted limit, checks of cookies count as failures

Status: open
Still wrong: If a limit stops a page in the middle of a check of cookies and is then lifted, the page is saved, but the check counts as failed, with `redirect_loop`.

**Found by** an independent check that recorded clients' calls.

**Showed as** 30 of 30 articles saved, and yet 3 failures and 3 for `redirect_loop`.

**Cause.** By reading: `dropLink` puts off both the held page and its check, which is then no longer awaited, and so is committed as discovered. It returns with its old chain, and finds no page that waits for it. Since `discovered` never falls, it needs an outcome.

**Fix.** Not built yet. The check would have to stay awaited while it is put off, return only after its page, and be counted as pending if the crawl ends first.

**Cost.** None.

**Test.** Its script in `lab/bugs` is expected to fail.
