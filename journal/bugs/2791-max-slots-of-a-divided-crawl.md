# 2791. A divided crawl refuses a low `max_slots`

Status: open
Still wrong: A `PATCH` that gives a divided crawl fewer slots than it has parts gets 422. Under a higher limit, a part without work leaves its slots unused.

**Found by** an independent check, which compared the limits of divided crawls with the earlier documents. Those allow any `max_slots` from 1.

**Cause.** Each part's assignment has an even share of the limit, and a part with no slot would never finish.

**Fix.** A crawl that is submitted with `max_slots` now stays whole, so only a limit that is set later meets this. The rest needs a root that grants slots, as [270](../270-a-head-for-each-part.md) describes.

**Test.** `TestADividedCrawlTakesAMaxSlotsOfOne` in `internal/ledger/rules` is expected to fail.
