# One load for each page

## The problem
A browser has no network, so a page that missed a script was run again from its start once the crawl had saved that script. Each such run was a *round*.
A chain of tag, library, advertisement, frame and picture cost five loads. One WordPress article with advertising took 5 loads and 5.6 CPU-seconds. Each batch of a list cost a round that went through all earlier batches, so lists ended at about 100 batches.

## The design
A render is one streaming call. Each job gets one reply. A reply with `goes_on` names what the page lacks, and the page stands still until the call's next job.
The holder judges when to send that job by the rules with which it used to judge when to begin a round. The renderer then looks into the committed archive. So the browser still gets only committed records, and a call that breaks costs only time.

| option | why it lost |
|---|---|
| Unary calls, with the page parked under its URL (a prototype: -64% of the CPU for one article) | The next call must reach the same renderer, and only a time-out frees the page of a dead holder. A stream's end says that at once |
| The holder pushes answers to the renderer | The browser would get records that a crash can take back |
| A waiting page keeps its turn | A site that answers slowly would hold every browser |
| An evicted page keeps its call, and is loaded again inside it | Its job, of up to a megabyte, would stay in the renderer without a bound. So an eviction ends the call, and looks like a crash to the holder |

**Time stands still.** The page's clock is virtual, and stops during a request. But Chromium draws no frame while that clock is behind real time, so the renderer used to catch it up, which would have fired every timer after a polite wait. A window's clock now gets a day's head start before its first page. The browser's processes also get SIGSTOP for the wait, so a page without a turn uses no CPU. Timers of web workers keep to real time all the same.

**Room.** Waiting pages share 1 GiB for each browser, and each counts at least 128 MiB. A page that starts needs only a turn, so waiting pages never keep another crawl's page from starting. When the room is full, the tenant that keeps most loses the page that is cheapest to load again. A crawl does not start a page that would only evict one of its own, unless that one has waited 20 s.

**An evicted page ends.** The holder loads it again only once its files have come, so the page comes further. Twelve loads in a row that come no further, or 500 in all, are followed by one that waits for nothing and warns.

## What still costs a second load
- A decoy or a tripwire uses up the page's request, so the true answer needs a new load. A pager needs that once: after one of its answers has shown something, its further batches are fetched without a decoy. Likewise a POST needs no tripwire once the archive has one that differs only in its numbers.
- A file that has failed once may get its last try only at the crawl's end. The page goes on without it, so that the crawl gets the page's links.

For these loads the page still remembers URLs that have the time in them (`browser/loads.go`). Deleted are the bounds on rounds, the free rounds of lists, the clicks that were put off to a chain's last round, and the holder's turns among pages that remembered many URLs. A page now remembers at most 13 KiB.

## Figures
One run each, on a crowded machine.

| one WordPress article with advertising | loads | CPU-s | wait |
|---|---|---|---|
| 67821301 | 5 | 5.6 | 7.9 s |
| this design | 1 | 1.9 | 4.8 s |

| 15 pages of a Next.js site with advertising, no delay | loads | CPU-s | wait |
|---|---|---|---|
| 67821301 | 44 | 187 | 77 s |
| this design | 15 | 49 | 23 s |

Both saved the same URLs, apart from the hashes of prefetches and from random advertising.

## What went wrong
The renderer first skipped its new look at the archive if its reader was already as long as the job promised. A reader is longer than the crawl's position, by its first record, so a small file was overlooked, and 7 pages took 9 loads. `TestAPageIsLoadedOnceHoweverOftenItWaits` found that.

## Tests that were replaced
- `TestAwkwardPagesConverge` is `TestAwkwardPagesAreLoadedOnce`: the same pages, each in one load.
- `TestAPageThatStillMissesSomethingInItsLastRoundIsIncomplete` and `TestAnEndlessListGetsRoundsWhileItGrowsAndUntilItHasHadItsCPU` tested the bounds on rounds. Now there are `TestAPageIsLoadedAgainWhileItComesFurtherAndNotForEver` and `TestAListEndsAtItsBoundAndSaysSo`.
- `TestPagesThatRememberManyURLsTakeTurnsWhileTheirTenantKeepsTooMuch` is gone with those turns. `TestAReplyNamesFewOfThePagesMisses` tests the bound that replaces them.
- `TestACrawlHasWhatAScriptAddsOrElseWarns` wanted a chain of 12 requests cut short. It now wants one of 40 whole, and one of 200 queries cut short.
- `TestWhatAScriptWaitsForOrPutsIntoAnotherOriginsFrameIsFound` wanted a second round for a font and a sound, and now wants one wait.
- `TestDefaultsFollowTheMachine` gives 6 GiB two browsers in place of four, since each now brings room for waiting pages.

An independent check found the first six replacements as strict. It took back the last: that test was right, and [wants four browsers again](bugs/2332-renderer-outgrows-its-machine.md).
