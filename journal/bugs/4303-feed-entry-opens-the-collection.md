# 4303. An entry of a feed opens the private collection

Status: mended

**Found by** an independent check of the clients.

**Showed as** a replay link at the start of each entry's link.

**Cause.** `serveChanges` built the links on the address at which it was called.

**Fix.** Below a replay link, entries have no link. A relative one would not do, since readers make it absolute. The feed has no `self` either, which readers copy into an entry's `source`, and its `next` is relative. JSON and Memento's lists keep their links, which are what their callers ask for.

**Cost.** Such a feed's entries lead nowhere. The API's feed has links to the dashboard.

**Test.** `TestAFeedBelowAReplayLinkDoesNotHaveTheLink` in `internal/coordinator/public`. `TestAPageAsItWasServedTellsNoLiveSiteItsReplayLink` in `lab/e2e` shows that an archived page cannot send the link as a referrer, which held before too.
