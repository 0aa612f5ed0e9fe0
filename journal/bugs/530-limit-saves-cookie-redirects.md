# 530. At a limit, articles are saved as their check of cookies

Status: open
Still wrong: When a crawl reaches a limit, a few pages behind a check of cookies are saved as bare redirects, without a warning.

**Found by** an independent check of the core.

**Showed as** one or two articles of a crawl saved as a bare 302, without a warning.

**Cause.** The limit drops the check's URL, and `reviewRedirects` then saves the held redirect.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
