# 40. Schedules and webhooks live in the ledger

A run's crawl is made by the transaction that moves its schedule on. An event is written by the transaction that changes its crawl's state.
So the leader's two loops, which make runs and post events, keep nothing, and neither an election nor a restore needs code of its own.

## The problem
Libraries crawl the same sites every week, and want their catalogues told when a crawl has ended. Until now that took a cron job and a polling script on a machine of theirs.
Each run must be made exactly once and each event delivered at least once, while leaders die and the ledger is restored. Neither may slow anybody's crawls.

## Schedules
We weighed these on paper, and built only the last.

| design | why not |
|---|---|
| robfig/cron's own runner in the leader | It knows nothing of what the last leader did, so a run that is due during an election is lost or doubled |
| submit with an idempotency key of the schedule and the time, then move the schedule on | It is right, but takes two transactions for each run, and fills the tenant's part of the 500,000 keys |
| **one transaction for 32 runs, through the ordinary admission** | |

A run's id is random like any other. Deriving it from the schedule and the time would give a run that a restore has undone its old id again, and with it a fencing token that was used before.

**The library gets daylight saving time wrong.** For `30 2 * * *` in Europe/Berlin, robfig/cron 3.0.1 has no run on 28 March 2027, and two on 31 October. It also panics at the line `TZ=UTC`.
`sys/calendar` lets it search only at a fixed offset, one period of the zone after another. Searching in plain wall-clock time would be shorter, but an hourly line would then lose a run each autumn.
On the way we found that Go's `ZoneBounds` ends 2040 a day early, so that a period can end before the time that is in it. The test covers that year.

**A refused run stays due.** Giving it up would be simpler, but a tenant with more than 1,100 schedules in one minute could lose runs every week to its own full queue. It is tried again each minute,
and the schedule says why it waits.

**The base for `dedup` is noted when a run ends,** since a week later that run has left the ledger. A run that saved no seed does not become the base, or one week's outage of a site would make the next run store everything again.

**A later fix: a schedule keeps its base from being deleted.** At first a run only left out a base that the ledger knew to be deleted. But the ledger forgets a deletion after an hour, so a weekly schedule went on naming
a crawl that was gone, and its runs could not be retried. Clearing the name when the crawl is deleted would take a write for each schedule, of which a tenant can have 20,000. Asking the store at each run would make runs depend on it.
So the deletion is refused, as it is for a crawl that rests on another, and by the same conditions. Only a schedule's own last run can still be deleted, because the schedule then goes back to that run's base.

### 10,000 at the same minute
    FAIRSHARE_TEST_TROUBLE=1 go test ./lab/e2e -run TenThousandSchedules -v

Three coordinators and six workers ran on one machine, which other work kept at a load of 20 to 100 on 32 cores. Ten tenants with the default limits had 100 to 4,000 schedules each, of 2 to 9 pages.
A bystander submitted 20 crawls a second, and the leader was killed every 12 s: three times before the runs were due, and three times while they were made. Each row is one run of the test.

| pace | runs made exactly once | made after: median; last | the bystander's start, p50 / p99 / worst: before | beside the runs |
|---|---|---|---|---|
| 320 runs a second | 10,000 | 17 s; 61 s | 12 / 759 / 886 ms | 31 / 957 / 1,636 ms |
| the same | 10,000 | 17 s; 61 s | 10 / 866 / 1,087 ms | 22 / 897 / 1,411 ms |
| none (`runInterval` of 1 ms) | 10,000 | 1.6 s; 180 s | 8 / 706 / 1,009 ms | 10 / 1,064 / 1,450 ms |

The p99 is the elections, with or without runs. **We guessed wrong that the pace would be what protects other crawls' starts**: the tenants' `max_running` already does that.
Without a pace the largest tenants' queues overflowed at once, so their runs waited for up to three minutes in place of one. The pace stays for that reason, and because it bounds what schedules write to the ledger.

These runs are short, so the cluster never filled. Long runs of many tenants can fill it, and other new crawls are then queued as they would be behind any crawls.

## Webhooks
| design | why not |
|---|---|
| the leader watches the ledger, and queues events in memory | They die with it |
| each webhook has a cursor into etcd's history | Compaction forgets that history, and a restore starts the revisions again |
| compare each crawl's state with the last that was sent | It misses states in between, and crawls that have left the ledger |
| a key for each event and webhook | One commit can end 128 crawls, and ten webhooks would make that 1,280 more writes |
| **a key for each event, which lists the webhooks that it waits for** | |

All of a tenant's webhooks are in one key, so a change of state needs one more condition to be sure that it has missed no new webhook. A tenant without webhooks pays only that.

An event is sent only once the store has witnessed it. With that wait taken out, `TestNoReceiverHearsOfAChangeThatARestoreUndoes` fails.

A webhook gets one request at a time, in order. That bounds the leader's connections, and is what a simple receiver expects. Its price is that a receiver which always refuses one event gets no later ones of that crawl ([at first, of any](#h11-a-webhook-that-always-refused-one-event-got-no-later-ones)),
and that one which takes 100 ms gets ten events a second. In the runs above, five receivers were dead or silent until all runs had ended. By then the other five had all of their 3,900 events,
and the first five had their 6,100 within 19 to 26 s of coming back. That includes waiting for a request that hangs, or for the next try.

The leader posts through the fetcher's dialer, which dials the very addresses that it has checked. Letting workers post would keep coordinators off the internet, but needs new messages between nodes, and gives
the secrets to the nodes that handle what strangers send. As it is, they can still read the secrets in the store's copy of the ledger, like a crawl's `headers`.

## Tests that could not fail
The first fault test of schedules passed with the check for a run that has already been made taken out. Its storms seldom struck the 300 ms in which the runs are made, and a second try would only have been
*skipped*, because the first still ran. It now loses the answers to the leader's writes just then, and checks the schedule's own account too. With that check taken out, 3 of its 12 seeds fail.

## Bugs that were found later

### H11: a webhook that always refused one event got no later ones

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

#### Events beyond 100,000 were dropped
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

#### A change of the cluster's secret stopped all webhooks
**How it showed.** No event was sent again. A tenant could only delete the webhook, and with it the events that waited.

**The cause.** Webhooks' secrets are encrypted with a key from the cluster's, so that [workers cannot read them](../docs/security.md#changing-the-secret), and nothing took the old key.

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

#### What stays open
The refusal breaks the promise that no crawl is refused below `max_running` (`TestADeadReceiverKeepsNoCrawlFromStarting`, expected to fail). Checked independently, that test is refused for its events alone: with one fewer, the crawl is accepted.
We kept the fix, since dropped events were gone for good, whereas a refusal says what is wrong and its tenant can end it. The queue in the store that mends both [came later](109-runs-give-way.md).

### ledger 2: a crawl's events could be delivered in the wrong order

**How it showed.** Found by reading. If one coordinator's clock was behind another's, a webhook could be told `cancelled`, and then `running`.

**Cause.** Events wait in the order of their times, and each is dated by the coordinator that made the change.

**Fix.** An event is dated no earlier than the last one of its crawl that still waits.

**Test.** `TestACrawlsEventsKeepTheirOrderWhateverTheCoordinatorsClocks`.

**Cost.** One more index of the waiting events.

### api 3: after a lost answer, the dashboard dropped an edit to a schedule

The dialog kept one `Idempotency-Key` for as long as it was open. If the first answer was lost, and the user changed the time and pressed again, the API returned the first schedule, and the dialog closed as if the change were made.

The key now stays only while the request does, as for a new crawl. The list that follows shows both schedules.

**Test:** `TestScheduleThatIsEditedAfterALostAnswerIsMadeAsEdited`. **Cost:** none.
