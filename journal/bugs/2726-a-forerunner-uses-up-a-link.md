# 2726. A divided crawl uses up a link that serves only once

Status: open
Still wrong: A divided crawl asks twice for a link that serves only once, and saves the second answer, if the link lies at another domain and the redirect to it sets a cookie or has its own domain in the link's query. The crawl warns only if that answer is an error.

**Found by** an independent check with real processes, which compared divided crawls with whole ones.

**Showed as** three downloads that were saved with the status 403, in each crawl whose two domains lay in different parts. A whole crawl saved the files. A site that starts a session for each new visitor sets a cookie with every redirect, because no two pages share an id.

**Cause.** The cookie looks like the start of a check that will come back, so the page's part follows the redirect without saving anything. It cannot save the target, which belongs to another part. That part then asks again.

**Fix.** Two small changes each lost something else: see [entry 319](../319-links-that-a-forerunner-uses-up.md). If a cookie were no longer a sign of a check, more pages would meet [2521](2521-a-check-of-cookies-through-another-part.md). Both should end if the part that has the target made the first request, and mailed back the outcome.

**Test.** `TestALinkThatServesOnceIsSavedAlthoughItsRedirectSetsACookie` in `internal/partition` is expected to fail.
