# 502. One language link changes the whole site

Status: partly mended
Still wrong: A link that switches a site's session, or a paywall that counts by it, is missed if its URL or its notice has none of the usual words. A link that names a language can be saved as a stranger's teaser, if only the seed's cookie opens the site.

**Found by** an independent check of ordinary sites.

**Showed as** plain addresses archived in Welsh.

**Cause.** All requests shared the id that the seed got.

**Fix.** A link that may switch goes without the seed's ids, and a page that speaks of a limit on free articles is asked for again without them. The stranger's answer stands only if it is no worse (bug 541).
Nothing in a response shows that a link has changed what a site keeps under an id: `/prefs.php?set=2` can answer byte for byte as a plain page does. So the rest goes by names. Going by values too cost ordinary pages, and a visitor for each link fetches the seed again ([453](453-link-loses-seeds-session.md)). Sending every link without the ids would lose the sites that a seed's cookie opens. Asking the switches last would still leave a user's session switched for the next run.

**Cost.** One or two more requests for each such page.

**Test.** `TestASwitchGoesWithoutTheSeedsSession` in `internal/partition`, and `TestAStrangersAnswerStandsOnlyIfItIsNoWorse` in `internal/worker/pipeline`. `TestASwitchInUnknownWordsGoesWithoutTheSeedsSession` in `internal/web/cookies` is expected to fail.
