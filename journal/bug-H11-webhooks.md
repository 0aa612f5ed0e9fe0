# H11: a webhook that always refused one event got no later ones

**How it showed.** A receiver that answers 400 to one crawl's event, or hangs on it, heard of no other crawl again.

**The cause.** All of a webhook's events stood in one line, although only a crawl's own need to be in order.

**The fix.** When the first in line has failed for a minute, the courier sets its crawl aside and goes on with the others (`serve` in `coordinator/courier`).
The crawls that are set aside take turns at one try every 15 s. Once such a try succeeds, all are back in line, so a receiver that was merely down gets its backlog at full speed. No event is given up.

**Tests.** `TestRefusedEventsHoldUpOnlyTheirOwnCrawlsAndAreNotLost`, and the first case of `TestAWebhookGetsLaterEventsWhateverBecameOfOne`.

**The cost.** After a minute of failures, events of different crawls may come out of order, and a dead receiver gets two requests in 15 s in place of one.
Each refused crawl holds the others up for a little over a minute, and does so again under a new leader.

**Checked independently,** by review of the order of events in each case of `serve`. That found one new harm: each poll went through all the events that were set aside, under the ledger's read lock.
With 100,000 events of one crawl that took 7 ms, ten times a second for each of a tenant's ten webhooks. A webhook now rests 50 µs for each event that it passed over, so it polls less often
once over 2,000 are set aside, and every 5 s at worst (`TestTheLedgerIsSearchedLessOftenTheMoreEventsAreSetAside`).
That test fails with the rest undone. In a further check, 2,000 events passed 20,000 that were set aside within a minute, and all of those came in order once the receiver took them.

## What stays open
Neither of these was built. Both were weighed on paper.

- **Beyond 100,000 undelivered events, a tenant's oldest are dropped,** and counted in `dropped`. A receiver can be dead for ever, so with a bounded ledger either events go, or changes of state stop.
  Refusing the tenant's new crawls would let one forgotten webhook cost it scheduled runs, whose pages cannot be fetched later, whereas a crawl's state can still be read. Moving old events to the store would mend it, but needs a second queue with its own recovery.
- **A change of the cluster's secret stops all webhooks.** Their secrets are encrypted with a key from the old one, so that [workers cannot read them](../docs/promises.md#schedules-and-webhooks). Nothing can sign without that key.
  A fix needs the operator to give the old secret too, which would be a new setting. `last_error` says what happened, and the events wait.
