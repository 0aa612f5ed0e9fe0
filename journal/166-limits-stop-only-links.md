# 166. Limits stop only links, and every ending warns

## The problem
Five bugs came from limits that stopped more than links, or from endings that said nothing: [620](bugs/620-dropped-redirects-target.md), [667](bugs/667-embed-behind-a-saved-redirect.md), [669](bugs/669-new-holder-forgets-passed-pages.md), [672](bugs/672-lifted-exclusion-at-a-limit.md) and [867](bugs/867-flush-puts-embeds-last.md). An independent check found that 16 of 5,109 small crawls lacked an embed without a warning. It also found that a seed vanished if it was added at `max_seconds`.

## The rules
**A chain of redirects is one fetch.** Only `max_pages` stops a target. The limits of a host or a domain count a held redirect as saved, and so no longer lend its room. `redirectstop.go`, which parked and freed chains at a limit, is gone. The price is that targets can take a host past its limit. That also ends the report of five pages under `max_pages_per_domain` 4, which was never repeated: the manual now allows it for targets, and the checks count the other pages.

Exempting only targets was tried first, and was not enough. A chain's first URL is asked for again after a check of cookies, with other pages' cookies, or by a new holder. A limit then dropped that URL, and the archive had a target to which nothing led. So each commit lists the links that have redirected and have no outcome yet.

**Saved pages are read again at a limit too.** A reading whose page is missing used to be dropped once nothing was pending. At a limit its page may be a stopped link, which returns if the limit is lifted. So such readings stay, and the crawl may end once each has been tried since the last change. Shorter ways bring only links, and are not read while links are stopped.

**The head says what saved pages still wait for.** A cancel needs no holder, so no holder can be asked then. Each commit has `unfinished`, with the pending embeds and renders. Those become warnings when the crawl has ended, in whatever way. They cannot be stored as warnings, since they fall.

**The log has the classes that have passed pages over.** A class warns of those pages once a later sample finds something, and a new holder used to forget them. The class is stored with the names that its scripts look for. With the count alone, a new holder would take a menu that every page has for the cause of a find, and stay silent. `skips.look_alike_not_rendered` counts all such pages.

The first fix warned of every page as it was passed over, and needed no stored classes. An independent check turned that down: most rendered crawls warned although they lacked nothing, which hides the warnings that are true.

**Unread seeds count in `crawl_limit_reached`.** Reading them at the limit would make them pending too, but [bug 113](bugs/113-cancel-not-final.md) shows what three million would cost. The same count no longer includes stopped links that were saved as embeds.

## Found on the way
Listed seeds that an exclusion matches fail without a warning, since the user asked for that. They did not come back when it was lifted ([bug 1911](bugs/1911-excluded-seeds-stay-out.md)). They now wait in a queue of the frontier, and each lift has that queue matched again, a little at a time. A seed that returns counts as discovered a second time, since no count may fall. Reading the lists again was turned down: the seen-set has those seeds, and cannot say which of them were excluded.

Links that were excluded while they were queued are not kept. Users exclude a trap to be rid of millions of them. A lift then warns `excluded_for_good`.

## Tests that were replaced
- `TestAnyWebOfRedirectsEndsWithEachURLCountedOnceAndWithinItsLimits`, `judgeHostLimit` and the lab's audit of the limits for hosts and domains leave targets out of the count. The last two now also fail a crawl that lacks a saved redirect's target.
- `judgeRenderWarnings` lets a cancelled crawl warn of the pages that it has not rendered.
- `TestMoreEmbedsThanCanBeHandedOverDoNotWaitForALapOfAllHosts` was expected to fail. `TestEmbedsThatCannotBeHandedOverAreCounted` checks the count that warns of them.
- The expected failures of bugs 113 and 160 are deleted, since those are limits.

## An independent check
- Three tests had been loosened to allow `not_rendered` for look-alikes, and so had the lab's audit and `lab/sites`. All are as strict as before again ([bug 1910](bugs/1910-look-alikes-warned-of.md)). `judgeRenderWarnings` also let a cancelled crawl warn `render_incomplete`, and no longer does. The other replacements ask for what the rules demand.
- `TestLimitForEachHostIsExactAmidAStormOfFaults` and `TestACrawlThatBeginsWhileTheOnlyRendererIsAwayWaitsForIt` had failed between the change and the change of their judges. The old judges bring both failures back: the page beyond the limit is a redirect's target, and the crawl that warns `needs_browser` was cancelled.
- `TestLiftingAnExclusionWarnsOfTheQueuedURLsThatItHasCost` used a seed, which now returns. It uses a queued link, under the name `TestLiftingAnExclusionWarnsOfTheQueuedLinksThatItHasCost`.

A second independent check found that test as strict as before, and `judgeRenderWarnings` looser only by the warnings that a cancel must now give. It also reviewed the queue of excluded seeds in `frontier/excludedseeds.go`, and found no loss and no double count. A seed leaves that queue and returns under one lock, and the queue's counts are in the same commit as its items. `TestExcludedSeedsAreSavedOnceThroughCrashesAndRepeatedLifts` adds what no test had: patterns that come and go repeatedly, crashes that lose uncommitted work, and lifts that only the next holder hears of. It passed with 600 seeds. It does not spill the frontier.
