# 502. One language link changes the whole site

Status: partly mended
Still wrong: A link that switches a site's session is missed if neither its URL nor its label names a language, a currency or such a choice, and so is a paywall whose notice has none of the usual words. A signed-in crawl can end by switching its user's language, which later runs then get.

**Found by** an independent check of ordinary sites.

**Showed as** plain addresses archived in Welsh.

**Cause.** All requests shared the id that the seed got.

**Fix.** A link that may switch goes with [a second visitor's](453-link-loses-seeds-session.md) ids, and a page that speaks of a limit on free articles is asked for again with those. That answer stands only if it is no worse (bug 541). A signed-in crawl has only one visitor, so it asks for such links last (`partition/lastlinks.go`).
Nothing in a response shows that a link has changed what a site keeps under an id: `/prefs.php?set=2` can answer byte for byte as a plain page does. But it must tell people, so its label counts too, as do a parameter's name and value. Of 24 such sites, half of them signed in, those are still wrong whose link says nothing at all. A second visitor for every link would mend them. It would double the requests, and lose what a site keeps from an inner page, such as a search or accepted terms.

**Cost.** One to three more requests for each such page, and 2.5 MB of the program for the languages' names. Reading every label adds about 15% to a page's CPU in `BenchmarkMeasure`, and 40% or more on a page of nothing but links, both on busy cores.

**Test.** `TestASwitchGoesWithoutTheSeedsSession`, `TestASwitchThatSendsItsOwnVisitorBackNeverGetsTheSeedsIDs` and `TestASignedInCrawlAsksForWhatMaySwitchLast` in `internal/partition`, and `TestAStrangersAnswerStandsOnlyIfItIsNoWorse` in `internal/worker/pipeline`. `TestASwitchInUnknownWordsGoesWithoutTheSeedsSession` in `internal/web/cookies` is expected to fail.
