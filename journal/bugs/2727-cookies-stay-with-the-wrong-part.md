# 2727. A divided crawl forgets the cookies that a check sets at another domain

Status: mended

**Found by** an independent check with real processes, which compared divided crawls with whole ones.

**Showed as** three pages with the status 403 and the warning `url_blocked`, in each crawl whose two domains lay in different parts. A whole crawl saved the pages. With `"cookies": "all"` the same happened.

**Cause.** The seed's part follows the check itself, and puts the other domain's cookies into its own jar. Only cookies of consent go into the mail.

**Fix.** [Entry 335](../335-letters-between-parts.md): only the part that has a URL asks for it, and a held redirect waits for that part's letter. So each part sees the cookies of its own domains.

**Test.** `TestACookieThatASeedGetsAtAnotherPartsDomainIsSentThere` in `internal/partition`.
