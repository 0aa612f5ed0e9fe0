# 607. A few broken pages hold a crawl for an hour

Status: open
Still wrong: A few pages that always fail, or many dead hosts on one address, can keep a crawl running for an hour.

**Found by** an independent check of the known defects.

**Showed as** small crawls that had not ended after 150 s.

**Cause.** A page with `max-age` is no control, and no HEAD clears a 502. Each host on a silent address must time out by itself.

**Fix.** None is built. Believing the plain HEAD would end these crawls, but a cache that leaves no trace serves the same HEAD while its site is down, and `TestAHeadEndsNoWaitWhereItShowsNothing` demands that five minutes of 502 cost no page. A HEAD for an inner page with a query of its own would pass such a cache. It would still take a site's second backend for broken pages, so it should come only after a minute or two.

**Test.** Its scripts in `lab/bugs` are expected to fail.
