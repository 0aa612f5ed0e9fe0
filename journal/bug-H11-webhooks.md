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

## Events beyond 100,000 were dropped
**How it showed.** A tenant whose receiver was dead for long lost its oldest events, although each is promised at least once. They were only counted, in `dropped`.

**The cause.** A receiver can be dead for ever, so with a bounded ledger either events go, or changes of state stop. We had chosen the first.

**The fix.** Now the tenant waits, as at its other bounds. Beyond 100,000 events, admission refuses its new and resumed crawls with a 429 that names the webhooks. It can still suspend, cancel and delete, and its running crawls go on.
Other tenants can have a crawl sent back to the queue any number of times, so beyond 200,000 its queued crawls do not start either. Each crawl then has only a few changes of state left.

**Tests.** `TestATenantsWebhooksAndEventsAreBounded` and `TestQueuedCrawlsWaitWhileTheirTenantHasFarTooManyEvents`. Both fail without the fix.

**The cost.** A forgotten webhook that wants every event stops its tenant's new crawls after about 50,000 of them. That includes scheduled runs, which stay due and say why, until the receiver is mended or the webhook is deleted.
A tenant that is at the bound when the cluster is upgraded meets that at once. One that keeps making more events than its 20 requests a second can carry is in the end held to that rate.
Its crawls are refused although fewer than `max_running` run, as at `max_bytes`, and it is no longer true that a dead receiver never delays a crawl.
A tenant's events can take several times the memory, since each crawl that it has may still be suspended and end. Moving old ones to the store would spare tenants all this, but needs a second queue with its own recovery.

**Deleting the webhook did not always help soon.** The leader forgets 512 events of one deleted webhook four times a second, and drew that webhook from those of all tenants.
So a tenant that made and deleted thousands kept another refused, and events that waited for ten deleted webhooks took ten times the turns.
Now it draws a tenant, and an event is freed of all its deleted webhooks at once (`TestDeletingItsWebhooksFreesATenantWhateverOthersDelete`). At that rate, 100,000 events beyond the bound take about 50 s.

**Events could fill the ledger for everyone.** They counted toward its 4 GiB, but not toward their tenant's part, so enough tenants with dead receivers had all others refused.
Now, once the ledger is half full, a tenant whose events take more than an equal part is refused as it is beyond 100,000 (`TestEventsCannotFillTheLedgerForOtherTenants`).
That part is about 4,200 events with 1,000 tenants, and 420 with 10,000. It is counted apart from the part for the tenant's crawls. The cost is that a tenant whose receiver is alive but so far behind is refused too, until it has caught up.

## A change of the cluster's secret stopped all webhooks
**How it showed.** No event was sent again. A tenant could only delete the webhook, and with it the events that waited.

**The cause.** Webhooks' secrets are encrypted with a key from the cluster's, so that [workers cannot read them](../docs/promises.md#schedules-and-webhooks), and nothing took the old key.

**The fix.** Coordinators take the old secret as `FAIRSHARE_OLD_TOKEN`. Each new leader then encrypts anew what only that opens, and logs once the store has witnessed it. The old secret opens nothing else, and `up` keeps it from workers.
Receivers keep their secrets, and get the events that have waited.

No fix can do without the old secret. Coordinators may start on empty disks, and then have only the store and the new secret. If that let them sign, a worker could do the same with a secret of its choice.

**Tests.** `TestWebhooksOutlastAChangeOfTheClustersSecret` restarts a coordinator with no old secret, a wrong one, the right one and none again, and verifies the signatures. It fails without the leader's part.
The second case of `TestAWebhookGetsLaterEventsWhateverBecameOfOne` wanted an event to arrive with the new secret alone, which only one without a valid signature could. It now wants none to arrive until the old secret has been given.

**The cost.** One more setting. An operator who has lost the old secret still loses the webhooks.

**`up` destroyed the old secret as it asked for it.** It makes up the first secret, and its directory may have the only copies, which a new `FAIRSHARE_TOKEN` overwrote.
Now it keeps the one before in `identity.json`, and gives it to its coordinators alone (`TestASecretThatIsReplacedIsKeptForCoordinatorsAlone`).
That still destroyed it if the run failed early, say on a port that was taken, and the next run brought yet another secret. So all earlier ones are kept (`TestNoSecretIsDestroyedHoweverOftenItIsReplaced`).
Coordinators get the latest. If webhooks need an older one, their events wait until the operator gives that as `FAIRSHARE_OLD_TOKEN`.

**Checked independently.** The check found the three faults above: deleted webhooks that kept another tenant refused, events that filled the ledger for everyone, and `up` destroying the old secret. Their fixes are the checker's own.
The other tests fail when the refusal, the leader's wake-up or the new encryption is taken out. Both changed tests are as strict as before: a dropped event now fails outright, and the bound is asserted as a refusal.
With three real coordinators, events that had waited through a change of the secret arrived with valid signatures. The old secret then got 401, and was in no file but `identity.json`.
`TestTenThousandSchedulesRunOnceEachWhileLeadersAreKilled` passed. No real cluster was driven to 100,000 events, or ran two releases at once. A leader of an older release still drops events.

**The checker's three fixes were checked independently** in turn. The two tests of the rules passed 100 times, and failed 5 times of 5 without the fixes.
In 200 random histories of three tenants that made, deleted and served webhooks, no live webhook lost an event, and every deleted one was emptied.
In a small ledger that another tenant's events had half filled, a tenant with a prompt receiver resumed 2,000 times and was never refused. Once it fell behind by its part it was refused, and only until its events were delivered.
A real `up` ran on a directory of ffef108 and changed its secret. The events that had waited came with valid signatures, and ffef108 then ran on that directory again.
This check found the secret that two changes in a row destroyed. That fix is the second checker's own. With it, a real cluster's events came once the older secret had been given.
That fix was checked independently too. Its test fails with it undone. An `identity.json` in the form of ffef108 went through repeated, returning and non-ASCII secrets, and a start that was refused. It lost no secret, and stayed readable by its owner alone. No cluster was run for this check.

## What stays open
The refusal breaks the promise that no crawl is refused below `max_running` (`TestADeadReceiverKeepsNoCrawlFromStarting`, expected to fail). Checked independently, that test is refused for its events alone: with one fewer, the crawl is accepted.
We kept the fix, since dropped events were gone for good, whereas a refusal says what is wrong and its tenant can end it. The queue in the store that mends both [came later](109-runs-give-way.md).
