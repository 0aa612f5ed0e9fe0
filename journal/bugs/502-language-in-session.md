# 502. One language link changes the whole site

Status: partly mended
Still wrong: A link that switches a site's session, or a paywall that counts by it, is still missed if its URL or its notice has none of the usual words.

**Found by** an independent check of ordinary sites.

**Showed as** plain addresses archived in Welsh.

**Cause.** All requests shared the id that the seed got.

**Fix.** A link that may switch goes without the seed's ids, unless it is turned away. A page that speaks of a limit on free articles is asked for again without them; that part is untested.

**Cost.** One more request for each such page.

**Test.** `TestASwitchGoesWithoutTheSeedsSession` in `internal/partition`.
