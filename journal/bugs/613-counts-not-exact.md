# 613. Some counts of limits are not exact

Status: mended

**Found by** an independent check of the way of a page.

**Showed as** 10,000 counted of 30,000 links, and 201 URLs saved under a limit of 10.

**Cause.** The bounds `maxLeftOut` and `manyStopped`, and `saveAlias`, which charges no limit.

**Fix.** Both bounds are gone, and an alias is charged to its host and domain, as it was to `max_pages`.

**Cost.** One key in the seen-set for every URL that a depth, a limit or `robots: links` leaves out. A shallow crawl leaves out many times as many as it fetches. An independent check saw such crawls take 2.4 to 4 times as long, in one run on a busy machine.

**Test.** `TestEveryLinkBeyondTheDepthIsCounted`, `TestAliasesTakeNoHostPastItsLimit` and `TestAnEmbedIsSparedHoweverManyLinksHaveBeenStopped` in `internal/partition`.
