# tests 6: two races of a render

Both showed in `TestAwkwardPagesConverge` when single threads of the test and its browser were held at random moments, for up to 300 ms. Neither was seen without that.

**A page's late request counted for the next page.** Chromium can report a request after the page's context has been disposed of. The next render took it for its own, and so one crawl could be told to fetch another's URL.
That happened in 6 of 54 runs of three pages that ask again and again, and in none of 69 after the fix. A browser now remembers the frames of its latest renders, and ignores their requests.
`TestALateRequestOfOnePageIsNotTheNextPagesMiss` shows it.

That did not recognise an inner frame or a worker whose very first request is late. So each render now turns interception on for itself, and off when it ends.
A frame or worker stays tied to the interception under which it began. Its late requests then go to the jail's network, which leads nowhere, and we never hear of them.
With threads held as above, and no frames remembered, a page that asks without pause left a request to the next in 25 of 1,054 renders before, and in none of 1,032 after.
`TestALateFirstRequestOfAFrameOrWorkerIsNotTheNextPagesMiss` shows it. The frames are still remembered, since Chromium does not promise that tie.

**A page's clock ran away.** When a page seems idle and its clock stands still, we order the clock on, and name no new budget. If the old budget had run out while we looked, nothing stopped the clock again.
A page that polls then lived through minutes, and missed URLs that it should never have asked for. The order is no longer given once the budget has run out.
`TestAClockWhoseBudgetHasJustRunOutIsNotOrderedOn` shows it.

The budget could still run out between our last look and the order. That was never seen by itself. When a page's unanswered request was aborted on purpose at that moment, in a real Chromium, its clock ran away in 58 of 60 renders.
Now the clock is paused first, so that its budget cannot run out, and the order is given only if no word of the budget's end has come once the browser is idle. The clock then ran away in none of 60.
`TestAClockWhoseBudgetRunsOutAfterTheLastLookIsNotOrderedOn` shows it. It costs one more command and one more look for each step in which a clock stands still. The check below was made before this fix.

**A stopped browser looked idle.** A thread that a signal or a debugger held did not count as busy, unlike one that waits for a core or a disk. The page's clock could then run away, and a frame could be left too early.
It now counts as busy. That cannot stall a renderer, since a render's limit on time still holds. `TestAJailWhoseProcessIsStoppedIsBusy` shows it.

**Checked independently:** the first two fixes were read by someone who did not write them, and their tests passed 200 times on busy cores and 200 times with the race detector.
That check led to the interception for each render and to the fix for a stopped browser. Someone who wrote neither then checked those two, and found no fault.
Their tests passed 200 times on busy cores and 100 times with the race detector, and failed 10 times of 10 without the fixes. The whole package passed 30 times, and 19 times with the race detector and `-short`.
In 120 renders, 60 in a row in each of two browsers, every render heard its own page, frames, workers, shared worker and service worker, and nothing of an earlier page.
With each of four kinds of the browser's processes stopped in mid-render, the render ended at its limit on time, and the next one worked. The counts with held threads were not repeated.

**The pause was checked independently** too, and no fault was found. Its test fails if the pause, the wait for idleness or the last look is taken out. The older test, which now shares its helper, still fails without that look.
Both passed 200 times with the race detector. A clock that is left paused fails the case "retrying at once" of `TestAwkwardPagesConverge`. The case "an answer that is never read" did not stop the clock of either browser.
With single processes stopped at random for up to 300 ms, "retrying at once" passed 52 times, and in 80 renders of a page whose clock had to be ordered on, no timer was skipped and no clock ran away or stayed paused.
