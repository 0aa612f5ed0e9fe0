# review 33: one failing page can stop the renders of a crawl with many seeds

**How it showed.** In a simulated crawl with 608 KB of seeds, every call to a renderer about one page failed. None of the other 23 pages was rendered. With 406 KB of seeds all of them were.
But two failing pages did the same there, and 16 did it in any crawl.

**The cause.** Each call carries the crawl's terms, and a crawl's calls may take 1 MiB together (`hasRoomForJob`). So beyond 512 KiB only one fits. A call that had failed kept its room for as long as it was repeated, and its page kept one of the 16 places of open pages.
In the end the crawl gave up all its pages with the warning `not_rendered`. It did that also to a page that it had not yet asked about, such as its last, if another's calls had failed for `embed_wait_s`.

**The fix** (`partition/failedcalls.go`). Simply not to count failed calls would lift the bound just when renderers are refusing them. So a failed call keeps its room and its place for its pause of 1 to 10 s, as before, and they pass on after that.
- If room is short, the failed job is dropped. Pages that are not failing get room first, and then the one that failed longest ago.
- If all 16 open pages are failing and others wait, the newest goes back to the end of its queue. Another open page must have been tried since it was opened, or newcomers would get all the room.
- While renderers are listed and not all the pages that it can open are failing, `embed_wait_s` counts only from when the crawl has nothing else left (`waitedForRenderer`).

**A first version waited too long.** It gave up only once each open page had been tried. But a call can take 5 minutes to time out, and the API says that `embed_wait_s` bounds the wait for a renderer.
With a limit of one minute, a crawl whose renderers never answered waited for 5 minutes, or for over an hour if there was room for one call. `TestRenderersThatAreListedButNeverAnswerKeepNoCrawlBeyondEmbedWait` fails on that version.

**Tests.** These are in `partition`, and fail without the fix: `TestAPageWhoseCallsKeepFailingHoldsUpNoOtherInACrawlOfManySeeds`, the six cases of `TestFailingPagesThatFillTheRoomOrAllPlacesHoldUpNoOther`, and `TestAPageIsTriedAlthoughAnothersCallsHaveFailedForAllOfEmbedWait`.
Three more guard what held before: `TestPassingRoomOnMakesNoMoreCallsToRenderersThatAreAway`, `TestPagesThatFailedWhileRenderersWereAwayGetTheirTurnAgain` and `TestFailedCallsAreRepeatedWhileACrawlOfManySeedsIsFetching`.
We also ran the first version in 300 random crawls with late calls, up to 20% of chance failures, new holders, and up to about half of the pages always failing. None hung. One, with room for one call and 29 failing pages of 46, gave up a good page, with a warning.

**Checked independently.** The three tests named first fail without the fix, and the one that was expected to fail is no weaker than it was. That check found the long wait, and its mend has had only the runs below.
3,000 random crawls ran on the same seeds before the fix and with both versions. They had pages that always fail, chance failures, calls that time out, outages, crowded tenants, new holders and suspensions. Half had an `embed_wait_s` of 10 or 60 s.
In no version did a crawl hang, leave a page out without a warning, or miscount in the pool.

| | before | first version | now |
|---|---|---|---|
| good pages given up, also in outages that never end | 22,537 | 13,641 | 16,154 |
| crawls that outlasted `embed_wait_s` by over 2 s | 0 | 320, by up to 77 minutes | 0 |
| crawls that gave up fewer good pages than before, and more | | 601, 15 | 487, 27 |
| calls during outages | 589,974 | 596,689 | 593,365 |

**The cost.** Pages that were put back may remember 64 KiB of URLs, beside the 1,152 KiB of the open ones. A new holder queues the open ones too, so more can wait after a takeover, as before. They all count in the pool.
A crawl whose calls began to fail while it was still fetching can end later than it did, but it waits for no longer than `embed_wait_s` once nothing else is left and a call has failed.
Where room is short, a page whose call has failed by chance waits until no other is ready. No format changed.

**What is open.** In both cases the crawl warns of all that it leaves out.
- Once all 16 open pages are failing and those 64 KiB are full, failing pages that remember URLs keep their places. They cannot forget them: a renderer takes a page that has had a round and lacks nothing for finished, and a page that began again could succeed and fail by turns for ever. `TestFailingPagesThatRememberManyURLsHoldUpNoOther` is expected to fail.
- If no call succeeds for `embed_wait_s`, the pages that have not been tried are given up too, as the API says. That cannot be told from renderers that are away without more calls. A new page is tried each second, or every 10 to 20 s if there is room for one call, and more slowly if calls time out. `TestPagesWhoseCallsFailForAllOfEmbedWaitHoldUpNoOther` is expected to fail.
