# review 33: one failing page can stop the renders of a crawl with many seeds

**How it showed.** In a simulated crawl with 608 KB of seeds, every call to a renderer about one page failed. None of the other 23 pages was rendered. With 406 KB of seeds all of them were.
But two failing pages did the same there, and 16 did it in any crawl.

**The cause.** Each call carries the crawl's terms, and a crawl's calls may take 1 MiB together (`hasRoomForJob`). So beyond 512 KiB only one fits. A call that had failed kept its room for as long as it was repeated, and its page kept one of the 16 places of open pages.
In the end the crawl gave up all its pages with the warning `not_rendered`. It did that also to a page that it had not yet asked about, such as its last, if another's calls had failed for `embed_wait_s`.

**The fix** (`partition/failedcalls.go`). Simply not to count failed calls would lift the bound just when renderers are refusing them. So a failed call keeps its room and its place for its pause of 1 to 10 s, as before, and they pass on after that.
- If room is short, the failed job is dropped. Pages that are not failing get room first, and then the one that failed longest ago.
- If all 16 open pages are failing and others wait, the newest goes back to the end of its queue. Another open page must have been tried since it was opened, or newcomers would get all the room.
- While renderers are listed, a crawl gives up its pages only when all that it can open are failing.

**Tests.** These are in `partition`, and fail without the fix: `TestAPageWhoseCallsKeepFailingHoldsUpNoOtherInACrawlOfManySeeds`, the six cases of `TestFailingPagesThatFillTheRoomOrAllPlacesHoldUpNoOther`, and `TestAPageIsTriedAlthoughAnothersCallsHaveFailedForAllOfEmbedWait`.
Three more guard what held before: `TestPassingRoomOnMakesNoMoreCallsToRenderersThatAreAway`, `TestPagesThatFailedWhileRenderersWereAwayGetTheirTurnAgain` and `TestFailedCallsAreRepeatedWhileACrawlOfManySeedsIsFetching`.
We also ran 300 random crawls with late calls, up to 20% of chance failures, new holders, and up to about half of the pages always failing. None hung. One, with room for one call and 29 failing pages of 46, gave up a good page, with a warning.

**The cost.** Pages that were put back may remember 64 KiB of URLs, beside the 1,152 KiB of the open ones. They count in the pool.
A crawl whose renderers are listed but do not answer can outlast `embed_wait_s`, until each open page has had a call: with room for one, that is up to 16 calls and their pauses, and a call may take 5 minutes to time out.
Where room is short, a page whose call has failed by chance waits until no other is ready. No format changed.

**What is open.** Both cases need 16 pages whose calls fail, and the crawl warns of all that it leaves out.
- Once those 64 KiB are full, failing pages that remember URLs keep their places. They cannot forget them: a renderer takes a page that has had a round and lacks nothing for finished, and a page that began again could succeed and fail by turns for ever. `TestFailingPagesThatRememberManyURLsHoldUpNoOther` is expected to fail.
- If no call succeeds for `embed_wait_s`, the pages that are not yet open are given up too, as the API says. That cannot be told from renderers that are away without more calls. A new page is tried each second, or every 20 s if there is room for one call.
