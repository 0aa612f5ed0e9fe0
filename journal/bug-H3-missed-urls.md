# H3: the URLs that pages remember between rounds were in no budget

**How it showed.** It was found by reading. In a test, a crawl whose pages each load 32 URLs of 2,000 bytes kept 1,163,564 bytes of them, and the pool counted 12,437.
A worker reckons 512 KiB for a crawl, and may hold a thousand. We did not run that on real processes.

**Cause.** Each of a crawl's 16 open pages remembers up to 32 URLs that it waits for, and 8 KiB of those that it missed earlier. `chargeRenders` counted a page as it was before its first round.

**Fix.** Those URLs count in `frontier.Pool`, with the rest of what a tenant keeps for rendering. While the tenant has over a quarter of the pool, and a crawl's open pages remember over 64 KiB, only the page that has most is asked about.
A reply that would add to another page's URLs is dropped, as if it had been lost, and that round is made again in its turn. So no page is left out for this.

**Tests.** `TestTheURLsThatPagesRememberBetweenRoundsCountInThePool` and `TestPagesThatRememberManyURLsTakeTurnsWhileTheirTenantKeepsTooMuch` in `internal/partition` fail without the fix. In the second, the crawl now keeps 72,743 bytes at most.

**Cost.** Such a crawl renders one page at a time, and a slow host of that page holds up the others. The test's 24 pages take 70 calls, where two each would do. It was 273 until the pages whose replies had been dropped went one at a time.
The tenant reaches its quarter sooner, and then fewer of its pages may await a render. The quarter is for each tenant, so nothing but the bound for each crawl limits the sum over many tenants. No format changed.

**Checked independently.** In 120 random crawls with late and failed calls, new holders and a tenant that came and went above its quarter, none hung, and those without a limit on pages lost no URL. The workload `rendering` passed before the fix below.
But if the calls for the page that had most kept failing, it kept its turn, and all the others were given up with it: 88 URLs were saved of 792. Such a page now holds up no other (`TestAPageWhoseCallsKeepFailingDoesNotKeepItsTurn`).
So each failed call can let one more page remember its URLs, up to the 16 that are open. They still count in the pool.
Checked independently: the test fails without that change, and in 150 random crawls with up to seven pages whose calls always failed, none hung, no other page lost a URL, and the pool counted all that was remembered.
That check found an older case, which is [review 33](bug-review-33-a-failed-call-keeps-its-room.md).
