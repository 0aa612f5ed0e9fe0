# 2727. A divided crawl forgets the cookies that a check sets at another domain

Status: open
Still wrong: If a seed sends new visitors through another domain and back, a divided crawl does not send the cookies of that domain with its later requests there. The crawl warns if those requests are refused.

**Found by** an independent check with real processes, which compared divided crawls with whole ones.

**Showed as** three pages with the status 403 and the warning `url_blocked`, in each crawl whose two domains lay in different parts. A whole crawl saved the pages. With `"cookies": "all"` the same happened.

**Cause.** The seed's part follows the check itself, and puts the other domain's cookies into its own jar. Only cookies of consent go into the mail.

**Fix.** None was attempted. Mailing every such cookie would be wrong under `"cookies": "all"`, where a new session id would replace the one that the other part has been using.

**Test.** `TestACookieThatASeedGetsAtAnotherPartsDomainIsSentThere` in `internal/partition` is expected to fail.
