# 46. A URL counts by its best way

**The problem.** A URL kept the depth and the role with which it was first found. To hide that, links waited for shallower pages ([W10](#w10-the-order-in-which-urls-were-found-decided-what-was-archived)). That took 360 lines, reached into suspension, limits and the log,
and was still wrong below redirects, frames and links that scripts add, and in any large crawl. Seeds that were added later did not bring back the links that had led to them.

## The design
- **The rank is in the key.** Sixteen bits of depth and role are folded into the end of the fingerprint by exclusive or. A URL's keys lie side by side, so one probe finds them all, and merges are unchanged.
  A key of an earlier format reads as rank zero, the best, so nothing is migrated. With 88 bits left beside the host's, two of 10 billion URLs collide once in six million crawls.
- **Ranks are only partly ordered.** A frame at depth 1 and a link at depth 3 each add something: the first has its links reach further, and only the second is rendered.
- **A better way queues an item,** in one of two queues that are stored like those of hosts. The holder reads the page from the archive, and searches it in the crawl's own turns at the CPU. No link waits.
- **Items that are only shallower are put off** until some page lies at `max_depth`. Without a `max_depth`, depths are stored but not compared, so such a crawl makes no key and no item for them.
- **A wider scope sweeps the archive's index** up to where it ended then, but only if links had been left out for the reason that was lifted.
- **Links beyond `max_depth` get a key that admits nothing.** Nearly every page at the last depth links home, so `skips.too_deep` cannot say whether anything is missing. These keys can, and the warning counts them.
- **A prefetched page is a link,** unless it is named like a file that a script would load.

## What it gives
`FAIRSHARE_TEST_LONG=1 go test ./internal/partition -run 'InAnyOrder|FromTheStart'` crawls 1,200 times through webs with redirects, frames, sitemaps and scripts, in random orders and with crashes. It compares each archive with a search of all ways.
On real processes, with eight hosts, a tenth of the pages redirecting, and four busy cores, once each:

| | within the scope | missing | requests | seconds |
|---|---|---|---|---|
| `max_depth` 4, at 2d4cedb | 47,548 | 1,145, without a warning | 46,403 | 32 |
| the same, now | 47,548 | 0 | 47,548 | 37 |
| the same, with two workers killed | 47,548 | 0 | 47,548 | 21 |
| two seeds added after 21,618 pages | 29,934 | 0 | 29,934 | 39 from then |
| `max_depth` raised from 4 to 5 after 24,289 pages | 29,934 | 0 | 29,934 | 19 from then |

## What it costs
The frontier alone takes 17.5, 18.0 and 14.9 µs for each new URL, where 2d4cedb took 15.8, 17.2 and 16.8 at the same moments on a busy machine. Its peak memory is 178 to 186 MB, and was 176 to 187
(`GOMAXPROCS=1 go test ./internal/partition/frontier -run '^$' -bench Grow -grow.urls 1000000 -grow.steady 100ms`).
Our first version was 11% slower, at 2 and at 10 million URLs. Comparing ranks had put a branch into the loop that overlaps the cache misses of recent links. Taking that out showed no gain by itself, in one noisy run.
The figures above also have shared prefixes compared a word at a time.

A sweep reads every saved page that can have links, on the holder alone. A crawl with other work gives sweeps a tenth of its time, but cannot finish before the last is done.
For billions of pages that is too slow. The index would then need a summary of the hosts that each page left out.

## Options that were not built
- **One byte of rank** has room for 126 depths, and a series of older posts is longer.
- **Keeping the links that are out of scope** needs no reading, but every crawl would store them all for a widening that seldom comes.
- **Queueing an item at its own host** would make it follow its page without any lookup. But it would need a turn there, and would wait through the host's trouble.

## What failed
- **Reading through the index's views** would keep tens of megabytes of unsealed entries for one crawl. Our first replacement kept only a hash and an offset, and so decoded a whole span and its entries for each page.
  It had not got through 22,000 pages after two minutes. It now keeps a short entry, and reads the one record.
- **The property test found five faults,** each in a few of 1,200 runs, and most beyond the first 24 seeds. A page must be rendered again at a lower depth even if its scripts left nothing out. Of two readings of one page in a job, the second lost its render.
  A render that ended and was queued again within one commit was lost in a crash. A page that was on loan when the depth was raised was judged by the new depth. And a script's link that only the frontier refused was not remembered as left out.
- **The two queues counted as hosts of the window,** and so could fill a small one for good.

## What remains
A record keeps the hops of its first way, unless the better one was at hand when it was fetched. So a frame that is later linked is not listed among the pages, and a retry takes its depth from the first way.
A URL that a limit has dropped as a link is not fetched when it turns out to be an embed. A second reading is not judged for new content, so a trap that was cut off runs once more before it is cut again.

## The bug that led here

### W10: the order in which URLs were found decided what was archived

**How it showed.** With `max_depth` 3, one 503 delayed a page, so its child was first found by a longer way, and a page three links from the seed was missing.
The other case, an image that is also linked to and redirects to another host, had been mended by the rule that such a target is fetched as an embed.

**Cause.** A URL keeps the depth at which it is first found, as the contract says, and a retry lets deeper pages overtake the page that failed.

**Options.** Lowering a saved page's depth means searching it and its descendants again. They may not be fetched again, so they would have to be read back from the archive, with a depth for each URL in the seen-set.
Not fetching deeper pages during a retry would leave nothing to show that the host is well.

**Fix.** Deeper pages are fetched and saved, but their links wait until the page that failed has an outcome. They are committed in the log meanwhile. This applies where `max_depth` is below its default,
for two minutes, and for 512 KiB of links.

**Tests.** `TestPassingTroubleDoesNotChangeWhatMaxDepthLetsIn` and `TestLinksThatWaitForAPageThatAlwaysFailsAreFollowedInTheEnd` in `internal/partition`, and `TestBorrowerPassesOnEveryLinkOfARetriedPage` in `internal/worker/hold`.

**Cost.** In such a crawl a failure can put the next level off by a few seconds, and by two minutes at worst. The log has a new field.

It was checked independently with hundreds of crawls that had a low `max_depth` beside bad pages, and by reading how held links meet limits and changes of holder. Nothing more was found.

#### Pages that overtake each other
No failure is needed. We simulated 100 random sites of 120 pages, whose answers took from 50 ms to 4 s, with `max_depth` 4, and compared each crawl with the shortest ways.

| incomplete crawls of 100, and their mean time | before | now | if each level waited for all of itself |
|---|---|---|---|
| one connection | 0, 22.6 s | 0, 22.6 s | 0, 22.6 s |
| four connections | 74, 7.6 s | 0, 8.3 s | 0, 9.8 s |
| four connections, and one page takes a minute | 96, 63 s | 0, 67 s | 0, 69 s |
| four hosts | 81, 22.3 s | 0, 23.8 s | 0, 27.1 s |
| one connection, and a tenth of the pages redirect | 48, 22.7 s | 33, 23.0 s | 0, 23.2 s |

**Fix.** Links now also wait for any shallower page that is on a loan, or next in the queue of a host that is well. A borrower leaves out a repeated link only if it was found at the same depth.
The tests are `TestPagesThatOvertakeEachOtherDoNotChangeWhatMaxDepthLetsIn`, `TestLinksStopWaitingForASlowPageOnceTooManyHave` and `TestBorrowerPassesALinkOnAgainForAPageThatADeeperOneHasOvertaken`.

**Cost.** With a `max_depth` below 20, a fast host runs at most one level ahead of a slow one. That ends when links have waited for two minutes, or 512 KiB of them have, so a large crawl pays that once for each holder. Shorter waits can recur at each level. No format changed.

#### Waiting links and a crawl's limits
The fix was checked independently on real processes. A crawl of six hosts with `max_depth` 5 saved all 217 pages where it had saved 179, and did so too when its holder was killed. But the check found two new faults.

- **A crawl that a limit ends spent its time on waiting.** With eight fast hosts and one with a `Crawl-delay` of 10 s, a crawl with `max_seconds` 12 saved 105 pages where it had saved 945. One with `max_pages` 800 took over two minutes, where it had taken 2.4 s.
  In a crawl with `max_pages`, `max_bytes` or `max_seconds`, links now wait for 3 s at most, and after that only for pages that have failed (`TestACrawlThatALimitMayEndDoesNotSpendItsTimeOnWaitingLinks`).
- **Waiting links did not count against `max_frontier`,** so a crawl was paused only far beyond it. They now stop waiting once they would fill half of the room (`TestWaitingLinksDoNotTakeACrawlFarPastMaxFrontier`).

The cost is that such crawls can again miss a page near `max_depth`, if one page or host is much slower than the others.

That fix was checked independently, on simulated time with crashes and a page that fails. Links that waited for a failed page or for a new holder still took a crawl past `max_frontier`, to 901 pending of 100.
Those beyond half of the room now go at once, and waiting links count in the estimate that slows a crawl before that limit (`TestLinksThatWaitForAFailedPageOrANewHolderDoNotTakeACrawlFarPastMaxFrontier`).
So close to its `max_frontier`, a crawl can also miss a page near `max_depth` below one that has failed.
That change was checked independently in 400 simulated crawls, with up to eight connections, crashes, and pages that were slow or failed. None was stuck, and none of the 100 that fitted within their limit lost a link or was paused.
The bound is looser than its test suggests. Of the other 300, 28 passed `max_frontier` by the links of more than two pages, and at worst by those of six. With a `max_depth` of 20, none passed it by more than one page's. We have not looked for the cause.

Both fixes were then checked independently in about 270 seeded runs of `internal/faulttest`, altered to have a `max_depth` from 2 to 5, with lending, seed lists, rendering, drains and suspensions.
No crawl was stuck, ended early or lost a link, and no count fell. In 84 more storms, on sites with ways of different lengths to a page, 18 crawls missed a page near `max_depth`, where 38 had before, and the runs took 1.5% longer.
Ten of the 18 had been suspended, against 15 of the 38, so a suspension costs no more than it did. The six others that we traced ran with so little memory that their links could not wait.

#### A suspension let the waiting links go
That was done to have them counted. With three suspensions, the crawl above saved 213 of its 217 pages. Merely keeping them failed: a cancelled crawl's `discovered` stayed short, and their two minutes ran out during the suspension.

**Fix.** The last commit keeps the links, clears their deadlines, and adds those that the frontier has not seen to `discovered`. The next holder gives them two minutes anew.
Each of them is admitted in the end, by whichever way, and until then the count stays where it was.

**Tests.** `TestASuspensionDoesNotChangeWhatMaxDepthLetsIn`, and `TestSuspensionsCountEveryWaitingLinkOnceAndLoseNoPage`, which compares the count with the saved pages' links at each suspension.
On real processes, a crawl that was suspended with waiting links counted them, kept that count when it was cancelled, and saved every page when it was resumed.

**Cost.** The sample of a suspended crawl's queue lacks the waiting links, although `pending` has them. If the holder dies before that commit, the old deadlines stay. No format changed.

It was checked independently in 1,500 simulated crawls, with lost commits, early resumptions, hand-overs, frontiers that spilled afterwards, and limits and exclusions that changed during a suspension.
280 storms of `internal/faulttest`, altered to have a `max_depth` from 2 to 19 and more suspensions, counted waiting links 185 times. No count fell, and no link was lost.
Nothing had tested the suspension of a frontier that has spilled, which `TestASuspensionCountsTheWaitingLinksOfAFrontierThatHasSpilled` now does.

#### A frontier that had spilled still let them go
Only its sieve can tell which links are new, and it could do that only by admitting them. So a suspension cost such a crawl a page near `max_depth`, as it had cost small ones.

**Fix.** The sieve now also counts links without admitting them, by the same check of the scope and the seen-set. It is asked once its backlog is empty, and its answer holds only while no URL is admitted and the same links wait.
The suspension waits for that answer as it waits for the backlog, within the same 6 s. If the answer is late, or seeds are still unread, the links are kept and the count stays short, as it did before.

**Tests.** `TestASuspensionDoesNotChangeWhatMaxDepthLetsIntoAFrontierThatHasSpilled` showed the bug. `TestSuspensionsOfAFrontierThatHasSpilledCountEveryWaitingLinkOnceAndLoseNoPage` compares the count with the saved pages' links at each suspension,
and `TestASpilledFrontierCountsTheLinksThatItWouldAdmitAndAdmitsNone` does so with flushed URLs and a scope that widens.
150 storms of `internal/faulttest`, altered so that links wait at any `max_depth`, all passed. They suspended such a frontier with waiting links 57 times, and the answer came too late once, during a hand-over, which does not wait for the sieve.

**Cost.** A suspension takes one more batch of the sieve, of at most 512 KiB of links. If a crawl with lists of seeds is cancelled, its waiting links that are out of scope are not counted as skipped. No format changed.

It was checked independently in 800 simulated crawls whose frontiers had little memory, with lists of seeds, crashes, hand-overs, early resumptions and a store that was slow or refused reads.
No count fell or was too high, and no page was lost or saved twice. The count stayed short only during a hand-over or trouble with the store, and about as often as before the fix.
Each further suspension asks the sieve again, so while the store refused reads, 27% of them took over 2 s, where 21% had. None outlasted its 6 s by more than the wait for a commit.
On real processes, a crawl of 30,555 pages was suspended 14 times and lost its holder twice. Its count was whole each time, and it saved every page once.

#### What is left
All three cases have tests that are expected to fail. Each fix that we tried left part of its case open, or cost more than it gains.

- **A redirect adds no depth,** so its target belongs before the links of its own level (`TestARedirectsTargetHasItsDepthAlthoughALinkFoundItFirst`, and `TestASeedsTargetIsASeedAlthoughItWasSavedBefore` for seeds).
  The last column above mends the first, by holding every page's links until its level is done. But then one seed that hangs stops the links of all the others, `discovered` lags by a level in every such crawl,
  and each commit writes the level's links again. At the default delay a level of 120 pages already outlasts the two minutes, so only small crawls would gain.
  We also tried lowering the depth of a target that is still queued. That costs no time, and passes the first test. But with a tenth of the pages redirecting, 11 crawls of 100 stayed incomplete on one connection (29 before),
  19 on four (27), and 14 on four hosts (21). Doing it for every link gave 10, 19 and 14. It cannot help a target that is already being fetched. It also contradicts the contract, by which a URL keeps its first depth, so we did not keep it.
  For seeds we tried holding their links until every seed has answered. A target was then searched as a seed although its seed took 50 s, but no other seed's link was followed during those 50 s.
  With a seed that took 150 s the crawl stood still for two minutes, and missed the page all the same. The second test still failed.
- **Trouble of over two minutes** (`TestTroubleOfAnyLengthDoesNotChangeWhatMaxDepthLetsIn`). We let links wait for an hour. A crawl with one page that always answers 429 then took 122 minutes where it takes 64,
  since it stood still for the first hour. With a limit on its duration it would lose far more pages than the bug costs.
- **Too many waiting links** (`TestAnyNumberOfWaitingLinksDoesNotChangeWhatMaxDepthLetsIn`). Its crawls have a page that takes 40 s, and beside it 20 pages with 50 KB of links each, or one page with 600 KB.
  We tried to stop fetching in place of letting links go: once 256 KiB of them waited, no host was lent a page deeper than the one that they waited for. That mended neither crawl, since a visit that had begun brought the other 256 KiB.
  With visits of one page for such hosts it mended the first, which then took 102 s where it takes 62. It did not mend the second, nor one with eight connections and pages of 100 KB, since nobody knows a page's links before it is fetched.
  It also stopped hosts that were well. Beside one page that always answered 500 or 429, or hung, another host had 221 pages saved after a minute where it has 997, and stood still for 107 s where it does for 26 s to 60 s.
  And it broke `TestLinksStopWaitingForASlowPageOnceTooManyHave`, so we undid it.
  We also tried a bound of 4 MiB. That passes the test, but only moves the bound, and each commit writes all waiting links again. A crawl of 700 pages with 2 KB of links each wrote 27 MiB of log where it writes 3.6, so we undid that too.
  Waiting cannot be exact in bounded memory. That takes a depth for each URL in the seen-set, and reading saved pages back from the archive. We have not built that.

No link waits any more: see [46](46-the-best-way.md), which closes this.
