# S6: slow patterns, or a stream of one-page crawls, took a host from other tenants

**Patterns** were matched while the crawl held the host's turn, so the host had no request for a minute. That had been mended. A visit pays for 2 ms of matching, and the rest is done
without the turn or the lock (`TestCostlyExclusionsAreMatchedOutsideLendAndStillHold`). The host had 408 requests, where another had 424.

**Newcomers** all went first, and left before they paid, so a heavier crawl made no request. The tenant's total weight had since come to bound that, but only at that weight:
with the default of 10, two one-page crawls of weight 1 at a time left a crawl of weight 10 with 59% of its share.
A tenant's first turns at a host now have a usage of their own, by the weight that it really has there. Beyond four turns ahead, its new crawls wait like the others.
A tenant's account at a host also outlasts its crawls while it is ahead. `TestOnePageCrawlsGainATenantNoTurns` shows the 59%.

Checked independently, that test fails without the usage for first turns. At a crowded address they have none yet, [which is still open](bug-P1-shares.md).

**Cost.** A tenant that sends many new crawls to a contended host sees the later ones start by their weight, and not at once. The operator's crawls are bound only by the older rule, that two newcomers in a row may go first.
