# 501. Different pages are saved as redirects to one

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** up to 75 of 80 records, or 152 of 280 timetables, replaying another page, without a warning.

**Cause.** A parameter became idle once a few pages had looked alike, and that was never tested again. The first spelling of a URL became the original whatever it held, even for the clean URL. `cfid` counted by its name alone.

**Fix.** The learning is deleted. Only well-known names count, `cfid` only beside `cftoken`, and `utm_` only in its usual forms, since maps have `utm_zone`. The clean URL is always fetched. Exempting only that would still have let an expired session's notice stand for a live session's page, so a page stands for further sessions only once two have got the same words. Blocks keep the wider list of names (`urlwords.Barest`), so that none is lifted by the upgrade.

**Cost.** A forum of 40 topics with an unknown session parameter takes thousands of requests where it took under 160, and ends whole with a warning. With a known name each page is fetched at least twice. A real crawl of 40 topics with a session in `sid` ended with all of them after 1,723 requests.

**Test.** `TestPagesThatLookAlikeMakeNoParameterIdle` and `TestTheNoticeOfAnExpiredSessionStandsForNoPage` in `internal/web/novelty`. The cases of `TestPagesAreNotFetchedAgain*` with unknown names now demand that no alias is made.
