# 502. One language link changes the whole site

Status: partly mended
Still wrong: A link that switches a site's session, or a paywall that counts by it, is missed if its URL or its notice has none of the usual words. A link that may switch can be saved as a stranger's page, if its session came from another host than its own.

**Found by** an independent check of ordinary sites.

**Showed as** plain addresses archived in Welsh.

**Cause.** All requests shared the id that the seed got.

**Fix.** A link that may switch goes without the seed's ids, and a page that speaks of a limit on free articles is asked for again without them. The stranger's answer stands only if it is no worse (bug 541).
Since [453](453-link-loses-seeds-session.md) that stranger first gets ids of its own from the seed.
Nothing in a response shows that a link has changed what a site keeps under an id: `/prefs.php?set=2` can answer byte for byte as a plain page does. So the rest goes by words. The only rule without words gives every link a visitor of its own, which doubles the requests to each site that has sessions, and opens a session there for each page. Asking the switches last would need the same words.

**Cost.** One or two more requests for each such page.

**Test.** `TestASwitchGoesWithoutTheSeedsSession` in `internal/partition`, and `TestAStrangersAnswerStandsOnlyIfItIsNoWorse` in `internal/worker/pipeline`. `TestASwitchInUnknownWordsGoesWithoutTheSeedsSession` in `internal/web/cookies` is expected to fail.
