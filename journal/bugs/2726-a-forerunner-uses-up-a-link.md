# 2726. A divided crawl uses up a link that serves only once

Status: mended

**Found by** an independent check with real processes, which compared divided crawls with whole ones.

**Showed as** three downloads that were saved with the status 403, in each crawl whose two domains lay in different parts. A whole crawl saved the files. A site that starts a session for each new visitor sets a cookie with every redirect, because no two pages share an id.

**Cause.** The cookie looks like the start of a check that will come back, so the page's part follows the redirect without saving anything. It cannot save the target, which belongs to another part. That part then asks again.

**Fix.** [Entry 335](../335-letters-between-parts.md): only the part that has a URL asks for it, and a held redirect waits for that part's letter.

**Test.** `TestALinkThatServesOnceIsAskedForOnceWhateverItsRedirectLooksLike` in `internal/partition`.
