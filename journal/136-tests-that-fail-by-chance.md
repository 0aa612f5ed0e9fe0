# 136. Tests that fail by chance

`TestALargeFilterIsRefusedBeforeItIsCompiled` failed CI after four whole runs had passed it. Alone, under the race detector, it failed 34 times of 300.

**Cause.** It bounds the bytes that a call allocates. The detector drops a random quarter of what is put into a `sync.Pool`, and package `regexp` keeps 32 KiB there for each match. The pattern takes about 90 matches.

**Fix.** Every test now counts allocated bytes through `growth.Meter`, which counts none under the detector. The bounds are unchanged, and CI checks them in the usual build. A wider bound for this one test would have left the same chance in a dozen others.

## Looking for more
Whole runs repeat a quick test too seldom. So each test outside `internal/faulttest` and the lab's clusters ran by itself on busy cores, up to 300 times: for 2.5 s under the detector, and for 4 s without. That showed this failure 40 times, and no other among 2,078 tests. Nor did 25 s more for each of the 364 slow ones outside the simulations. Slow tests are still repeated only a few times, or not at all.

## A finish that nobody hears of
`TestEveryReceiverGetsEveryChangeOfStateAndOnlyItsOwnFailureDelaysIt` failed once, wanting events for a finish that a user's change had [taken back](bugs/151-finish-keeps-conclusion.md) before it was shown. It follows the ledger from within, and the system was right to send none. The test now demands that.

## A chain that ends one step early
`TestAnyCrawlOfAChainCanBeDeletedAndItsPagesLastExactlyAsLongAsTheyAreNeeded` found segments left in two of about 800 simulations, once at c80f78e. They otherwise go within 65 s of the four minutes that it allows. If its 119th step deleted the last crawl, its loop ended without that wait, and without the checks that follow it. Its last step now always has both.

## A form that takes most of the CPU for clicks
The wiki of `lab/sites` failed once on busy cores, with `click_not_followed` for `Special:Contributions`, and no URL missing. That page alone gave no warning in six crawls, and gave it in three of three once clicks had 2.5 s of CPU and not 5 s. So the test rested on the machine's speed. It now allows that warning for special pages if nothing is missing, which is less strict.
