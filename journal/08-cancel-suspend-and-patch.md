# 8. The answer to a cancel waits for the worker, and late requests cannot undo newer ones

A user who cancels, suspends or changes a crawl gets the answer only once the crawl's worker obeys, or after 2 s. A crawl also remembers the
idempotency keys of its last changes, so that a request which arrives late is not carried out twice.

## The problem
Requests must stop within 2 s of a suspend or cancel. Two runs on starved machines had shown some after 4 s, but
their sites were starved too, and a slow site logs a request late. So we starved the cluster alone: 150 workers and three
coordinators on two cores, and the sites and clients on eight others.

    printf '#!/bin/sh\nexec taskset -c 0,1 fairshare "$@"\n' > starved; chmod +x starved
    taskset -c 2-9 lab run thousand --binary ./starved --scale 0.15 --set judge.share_5m=0 --set 'faults=[]' \
        --set warmup=30s --set duration=70s --set drain=5s --set groups.steady.until=20s \
        --set groups.small.at=20s --set groups.popular.at=20s --set groups.steady.delay_ms=500..1500

404 requests came late. The fault was ours: the API answered once the *ledger* knew, and the holder heard when it
heard. The same held for a worker that was cut off, whose lease lets it go on for 2.85 s. The seeded fault tests
excused that, as they judged this promise only when no fault was near.

## Options
- **Begin no request on news that is 2 s old.** It bounds the delay whatever happens. But every crawl would pause in
  each election, and stop altogether under a ledger that takes 2 s to answer, for the sake of one that might have been
  cancelled. Not built then, but [it is now](#p5-a-cancelled-crawl-fetched-for-23-s-and-a-body-had-to-arrive-within-5-s).
- **Let the one who cancels wait.** The coordinator asks the holder to say when it and its borrowers have stopped, and
  answers then, or after 2 s. Together with the contract's 2 s, that outlasts a lease and a loan. Chosen (ebb68e2).

The same run then had no late request. `TestCancelHoldsAlthoughWorkersDoNotHearOfIt` failed on four seeds of six without
the wait, and passes on 100 with it. The price: cancelling a crawl whose holder has just died takes 2 s.

### A later fix: two gaps in that argument
The argument above was that 2 s of waiting and the contract's 2 s outlast a lease. It had two gaps.

**A lease could be renewed without the news.** A renewal now lists the assignments under which the worker fetches, and its answer
names those that are gone or changed. The worker stops them. So no order is disobeyed for longer than a lease lasts, whatever else fails.
Having the answer *bring* the new assignments would let such a worker go on, but seeds may take megabytes, and a renewal must stay small.
Its changed crawls stand still until its watch works again.

**A repeated cancel did not wait.** A cancel takes the holder's name out of the head, so there is nobody to ask. Keeping the name would
add a field to every crawl's record, to save 2 s on a rare call. Instead, a cancel that is repeated within a minute waits the whole 2 s. So does any
change during which the partition changed hands, since the holder that the coordinator would ask is then the wrong one.

| without the fix | failed, of 10 seeds |
|---|---|
| workers can neither watch nor be called: `PATCH`; suspend | 10; 10 |
| the first answer to a cancel is lost, and workers are cut off | 8 |

With the fixes, all 640 runs of `FAIRSHARE_SEEDS=160 go test ./internal/faulttest -run Hear` passed.

### Limits
- Before that fix, a holder that kept its lease, yet heard nothing of its assignments for over 4 s, was late if the coordinator
  could not call it either (`git show a22cef2:lab/reports/02-second-check.md`). So was one that was cut off, if the cancel's first answer was lost. Since 0aa7704, a `PATCH` waits too.
- **One rest in 159,000 requests was too short** in the second run, 610 ms for 752. The crawl's worker lost its lease with a
  request open, which the site was still able to answer 170 ms after the lease had ended, and the next holder counted its rest from
  about that end. A process that gets no CPU cannot close a socket, any more than a frozen one can. A wider margin would make
  that rarer and every recovery slower, so it stays.
- Overload wastes work. Over 40% of those runs' requests were aborted, against 9 to 16% with CPU to spare, where most are
  the giants' open requests at the end. We take it to be loans that were renewed too late, and did not check. ([They are](07-leases.md#the-price-of-a-short-lease-a-starved-cluster-aborts-requests).)

## Requests that arrive late
**The wrong guess.** We had thought that `PATCH`, suspend and resume needed no idempotency key, since making one twice does no harm. That is true only of twice *in a row*.
An independent check on separate VMs, `unheard-orders` with seed 7412, failed on 25 impolite requests of two crawls. For one of them:

| at | |
|---|---|
| 43.4 s | A `PATCH` to 100 ms goes to a coordinator that is cut off. The client gives up after 3 s, closes the socket, and gets its 200 from another |
| 47.5 s | A `PATCH` to 3,000 ms gets 200, and is obeyed |
| 50 s | The cut heals |
| 56.0 s | The client's kernel sends the abandoned request again, and the coordinator carries it out. The delay is 100 ms |

Each part did as the ledger said, and still the user lost a change that had been confirmed. An abandoned resume would undo a suspend in the same way.
The simulated network of the fault tests has no kernel that outlives a call, so it could not show this.

Only the last was built; the choice is about what each can guarantee.

| | |
|---|---|
| Tell clients to reset a connection that they give up | It stops the kernel's repeats, but not a packet on its way, a proxy, or a frozen coordinator. And it would have made the check pass without mending anything |
| Refuse a request whose client has hung up | The close may arrive after the request has been carried out |
| `If-Match` with the crawl's version | Exact, and it also orders different clients. But every client must read first and handle conflicts, and the system changes the version too |
| Keys of their own in the ledger, as for new crawls | They last a day, so the ledger would grow with every change, and they would crowd out the keys of new crawls |
| **The crawl's record keeps the digests of its last 64 keys** | Written in the change's own transaction, 512 bytes at most, and gone with the crawl |

Two details matter. A change that has nothing to do, such as resuming a running crawl, must still leave its key. And the digest covers what is
asked, so a key that is used again by mistake cannot swallow another change. An older coordinator keeps the new field without heeding it,
so the format's number stays. `go test ./lab/e2e -run 'Contract/late_orders'` shows it.

**Limits.** A client that sends no key, or that never repeats a call which it gave up, is not protected. Nor are the operator's changes to tenants and hosts.

## Bugs that were found later

### P5: a cancelled crawl fetched for 2.3 s, and a body had to arrive within 5 s

**The cancel.** A holder that was cut off went on until its lease was about to end, 2.85 s after its last renewal. The promise of 2 s held only when counted from the answer, which was held back.
Now a holder begins no request once its last answered renewal is 1.85 s old, and its borrowers stop with it (`Permit.MayBegin`). Each renewal names the assignments that have changed,
so that is within 2 s of any change. Open requests go on until the lease ends, as before.

**The body.** Huma's default of 5 s overrode our minute. A body now gets a minute, and a second for every 8 KiB. The client allows as much.

**Tests:** `TestRequestsStopWithinTwoSecondsOfTheCallToCancel` and `TestLargestBodyMayComeOverASlowLine`.

**Cost:** when the ledger stalls, as in a slow election, crawls stop beginning requests one second sooner.

Checked independently by undoing the stop before a lease's end, which the test noticed, and with a slow body at a real coordinator.

### W7: a PATCH to ignore robots.txt was answered, but not obeyed

**How it showed.** A `Crawl-delay` stayed in force after the PATCH. A host whose robots.txt hung or failed stayed blocked, or went on resting for up to five minutes.
A file that arrived after the PATCH once failed the waiting pages too, which had been mended before.

**Cause.** The setting was read only when a page was checked. Nothing undid what robots.txt had already set going.

**Fix.** When the crawl comes to ignore robots.txt, it calls its lookups off, cuts those short that are open, takes its delays back from the gate, and ends the trouble of hosts where only that file had failed.
A delay that another crawl has read stays in force.

**Tests.** `TestIgnoringRobotsTakesEffectAtOnce` and `TestARobotsFileThatIsBeingFetchedIsCalledOffAndForbidsNothingOnceItIsIgnored` in `internal/partition`.

**Cost.** None.

It was checked independently with a change of holder. A crawl that was suspended, changed and resumed still sat out the rest that its failing robots.txt had caused, for up to five minutes.
Such a host is now asked at once: `TestRobotsThatAreIgnoredDuringASuspensionLeaveNoRest`.

#### Through a change of leader or holder
**How it showed.** The recorded check, with seed 7304, found a crawl that kept its delay after the `PATCH`, which had come while the leader was killed.

**Cause.** A crawl took its delay back by no longer reporting it, so only the gate that had heard the delay from that same table could tell. After a change of leader or of holder,
the gate believed the delay on nobody's word in particular, until ten minutes after it was last confirmed.

**Fix.** The gate and its note in the ledger name the crawls that have read a delay, and until when each is believed. Every report says whether its crawl ignores robots.txt, which strikes that name off.
The delay goes with its last name. Readers beyond the eighth, and those of an earlier release's note, have no name, and are believed for the full ten minutes.
A former holder's claim can outlast the change, so it counts as a reader only while the latest holder obeys.

**Tests.** `TestIgnoringRobotsLiftsACrawlDelayThroughFaults` in `internal/faulttest` changes the leader before the `PATCH`, or during it, or crashes the holder. All three failed before.
`TestACrawlCanTakeBackItsCrawlDelayFromANewLeader` and the tests after it in `internal/gate` show that no crawl takes back what another has read.

It was checked independently with 6,000 random histories of up to twelve crawls, with changes of setting, holder and leader, and with notes that name no readers. No delay fell while a crawl that obeys it had a claim on the host.
As before, the gate remembers only a host's longest delay. Once that is taken back, a shorter one that another crawl has read counts only while that crawl has a claim there.

**Cost.** Two new fields, which an older node ignores without harm, since it only keeps the delay for longer. A note has up to 300 bytes more, and is written again for each of its first nine readers.

### W8: a key made a second crawl, a late order undid a newer one, and a deleted crawl came back

| how it showed | cause | fix | test |
|---|---|---|---|
| A copy of a `POST` made a second crawl once the first was deleted | Deleting a crawl deleted its `Idempotency-Key` | The key stays for its day, and a copy gets 404 | `TestAKeyMakesNoSecondCrawlAfterTheFirstIsDeleted` |
| At the design target a key lasted for under three hours | Only 500,000 were kept | None goes early. Each counts against its tenant's bytes in the ledger, so a tenant gets 429 beyond two million a day | `TestAFloodOfIdempotencyKeysExpiresNoneEarlyAndIsRefused` |
| A late copy undid a newer change of a tenant's limits or token, or of a host | The operator's calls took no keys, and the dashboard sent none | They take them now. The client and the dashboard send them, and repeat the call until it is answered | `TestALateCopyOfAnOperatorsOrderUndoesNothing` |
| A leader that froze for over an hour while it retired a crawl stored its record after it had been deleted | The ledger forgot the deletion after an hour | A leader notes in the ledger which records it is about to store. Unless that same term says that it is done, the crawl's deletion is never forgotten | `TestALeaderThatThawsHoursLaterBringsNoDeletedCrawlBack` |
| A late copy took effect after 64 later changes of its crawl | The record holds only 64 keys | A key that leaves the record stays in the ledger for another day, and counts as the others do | `TestAChangesKeyOutlastsAnyNumberOfLaterOnesAndThenExpires` |

A late copy that has no key cannot be told from a new order, and still takes effect (`TestALateChangeWithoutAKeyUndoesNothing`, expected to fail).
No server can mend that. Take a user who suspends a crawl, resumes it and suspends it again, and one who only suspends and resumes it, but whose first call a proxy delivers once more.
We get the same bytes at the same times, and the first crawl must end up suspended, the second running. Only something that the caller adds can tell them apart, and the API lets it leave that out.
To demand a key would refuse every plain `curl`. Our own client and dashboard always send one.

**Cost.** Keys take the coordinators' memory for a whole day: by estimate, 2 to 3 GiB if 50 crawls a second all have one. `--keep-keys` shortens that.
Retiring takes one more transaction for each 128 crawls, and a leader that dies in the middle leaves a small key for each of its batch.

**Checked independently.** That added the last row, and a test of the dashboard's repeats, `TestAnOrderThatGetsNoAnswerIsRepeatedUnderItsKey`. Each test failed with its fix taken out.
A day's 4.3 million keys took 1.5 GiB in the ledger's state alone, without etcd's index. Looking for the expired ones among them held up every change on the leader for 2 s each minute, on a busy machine. They are now indexed by age, and it takes 8 ms.
A coordinator that starts must still load them all, and each of the witness's snapshots has them; neither has been timed at that size.

### W11: `discovered` stayed short in a cancelled crawl

**How it showed.** A large crawl commits links some seconds before it has checked and counted them. A cancel fences the holder at once, so the last of them were never counted.

**Fix.** The head says whether a crawl counts late. If so, a cancel first only marks its record. The holder then stops, counts and lets go, as for a suspension, and that last commit cancels the crawl.
After 6 s the coordinator cancels it anyway. If the coordinator dies meanwhile, the mark still ends the crawl.

We first asked the holder directly, without a mark. A holder that could not be called then went on fetching for those 6 s, which the fault tests showed.

The count still stays short if the holder or the store fails just then, or if a seed list is still being read.

**Test.** `TestCancelledCrawlHasCountedEveryLinkOfItsSavedPages` in `internal/coordinator/server`.

**Cost.** The answer to such a cancel comes later: by one commit, and by 6 s at worst. Requests stop as soon as before.

It was checked independently against changes of holder and outages. With the store away, such a cancel always took the whole 6 s, although no answer may wait for the store for more than 1 s.
It no longer waits once the holder has said that the store fails: `TestCancellingALargeCrawlDoesNotWaitForAStoreThatIsAway` in `internal/faulttest`.

### api 1: of two exclusions that were added at once, one was lost

`fairshare set --exclude` and the dashboard read the list and wrote it back, so a pattern that someone added in between vanished, though both calls got 200.
A `PATCH` may now carry `scope.exclude_was`, and gets 409 if the list is no longer that. The command line then begins again, and the dashboard shows the error.

Two more calls claimed what they had not done. `--unexclude` of a pattern that the crawl lacks now exits with 2, and `POST /v1/crawls/ID/seeds` refuses a second JSON object, whose seeds it had dropped.

**Tests:** `TestExclusionThatIsAddedMeanwhileIsKept` and `TestSeedsAfterTheFirstObjectAreNotDroppedInSilence`. **Cost:** one new field.

### L9: an empty pattern failed a crawl's whole queue

A space and Enter in the dashboard's field, or `fairshare set ID --exclude "$UNSET"`, sent the empty pattern. That matches every URL, and excluded URLs do not come back.

The API now answers 422 to any pattern that matches everything because it can be empty, which includes a stray `|` or `?`. That holds for `include` too, where such a slip would crawl the whole web.
Whoever means every URL writes `.*`. Patterns that are stored already are left as they are.

**Test:** `TestNoSlipOfAKeyMakesAPatternForEverything`. **Cost:** none.

**Checked independently:** the same slip got through beside an anchor or `.*`, as in `(jpg|png|)$`, and is now refused too. `^`, `.` and `^.*$` say what they mean, and are accepted. Schedules' runs and retries do not check stored patterns again.

### S6: exclusion previews took a worker's CPU from other tenants

A tenant asked for previews of a slow pattern, and another tenant's crawl kept 13% of its speed. The worker matched outside the division of its CPU.

This had been mended with [the bounds on patterns](33-no-tenant-can-hurt-another.md): a preview takes turns like a crawl. The neighbour now keeps 97%. It lacked a test.

**Test:** `TestPreviewWaitsForItsTurnAtTheCPU`. **Cost:** none.
