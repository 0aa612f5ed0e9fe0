# 24. The store witnesses the ledger

Coordinators may come back on old copies of their disks, or on empty ones. This file tells how the cluster loses nothing that it has shown when they do.
The code is `internal/ledger/witness`, and `witnessed.go` in `internal/ledger/rules`. What an operator does is in [the guide](../docs/operating.md#backups).
The spares for a full store, and the waits of a restore, have since been [replaced](49-room-for-the-ledger.md).

## The problem, and how we knew
[The disk guard](06-the-disk-guard.md) protects the ledger from a minority of bad disks. If most are old, nothing among the coordinators can tell. We first saw that by accident, on separate VMs,
and wrote it down as a limit. It was worse than a limit. With default settings and a disk that was 150 s old, counts fell, and then the collector took 5,950 of 6,201 confirmed pages for garbage.
A lone coordinator, which is what `fairshare up` starts, is always a majority.

## The options
| | result |
|---|---|
| Rebuild the ledger from the packs | They have no index, and hold sections that were never committed. Not built |
| Store only a revision number, and refuse to start behind it | It destroys nothing, but the cluster stays down for good. Not built |
| Acknowledge a commit only once the store has it too | Every commit pays for a second upload, and crawls could not start while the store is away. Not built |
| **Copy the ledger's changes to the store. Show nothing, and delete nothing, that the copy lacks** | An experiment of 268 lines served every page again within 1.2 s. It never pruned, did not fence, and made every answer wait for the store |

That experiment was in the spike `faults`†, with the runs with and without it.

## The design
**One coordinator records.** About ten times a second it uploads the latest value of each key that has changed, and then writes into the ledger the revision that it has reached.
That note is why counts never fall *between* coordinators: each shows every head as it was at the noted revision, and keeps the few heads since. In the experiment each coordinator recorded for itself,
so one that was cut off from the store had to choose between silence and a lower count. The recorder is not the leader, but whoever wrote the note last. Another takes over after half a second,
so a leader that cannot reach the store stops nobody's progress.

**Each convening opens an epoch.** The new raft group closes the earlier epochs in the store, and then lists their objects. A recorder uploads, and then checks that its epoch is not closed.
One of the two must see the other, so the store needs no conditional writes. The check is a read of one name, since listing is what Ceph is worst at. A restore is many small transactions after one that
says "restoring", and any coordinator can begin it again.

**Tokens jump at every convening, even on good disks.** We wanted to spare good disks that, but a disk that lacks only the last, unwitnessed writes looks just like a good one. We listed what a worker could then know that the
ledger does not: a commit, a seal that lets it drop spans, an edit's version, a token. Each would have needed a check of its own. Ending all leases would cover them too, but adds their 3 s to every restart of a lone coordinator.
So leases stay, and every holder starts again from its head under a token that no earlier epoch can have issued. Sealing jobs carry the epoch, and the revisions that workers compare include it.

**A snapshot replaces the changes** once they cost more to read than it does. That is checked every 15 s.

### Should a read wait for the witness?
We built both. With 3 coordinators and 8,700 status calls, side by side on a busy machine:

| | status p99 | list p99 | stretch p50 / p99 |
|---|---|---|---|
| a read waits until all that it has seen is witnessed (683b5b0†) | 100 ms | 90 ms | 0.59 / 0.93 |
| **a read shows what was last witnessed** | 25 ms | 26 ms | 0.59 / 0.93 |

Waiting shows nothing sooner. It would also hold one of a tenant's 32 turns at the API for each poll, and needs the last witnessed heads anyway, for when the store is away.
The price of not waiting is that a read is no longer linearizable with commits. The seeded tests now check that it shows exactly the last witnessed head, and that this is at most a second old when no fault is near.
Only the answer to a change waits, and it gives up its turn first, so that a tenant's next crawl starts meanwhile.

    lab run old-disk-alone --set 'faults=[]' --set judge.collected=false --set duration=40s --set cluster.coordinators=3

### How often to record
| | a change after another, p50 / p99 | pages per CPU-second in that run |
|---|---|---|
| no witness | 1.7 / 3.6 ms | |
| every 100 ms (51a92b3†) | 101 / 105 ms | 277 |
| **the same, but after 20 ms if a user waits** | 21 / 25 ms | 287 |

The first column is 200 calls of `POST /v1/tenants`, on a folder. We noticed the 100 ms because the lab took 40 s longer for a run that makes 2,000 tenants and cancels 10,000 crawls.

## The price
With 10,000 crawls on 200 workers, 3,000 new ones a minute and a store in memory, on a quiet machine of 32 cores. Three runs of 51a92b3†, in turn with three of the commit before it:

| | without | with |
|---|---|---|
| start p99 | 50, 55, 37 ms | 52, 36, 40 ms |
| status p99 | 27, 35, 25 ms | 26, 25, 25 ms |
| pages per CPU-second | 553, 572, 624 | 600, 627, 626 |
| the same, by the whole machine's CPU time, the lab's included | 378, 385, 412 | 388, 403, 400 |
| the coordinators' CPU | 310, 310, 264 s | 328, 316, 308 s |
| the most in `ledger/` | | 32 MB in 153 objects; a snapshot is 9.2 MB |

    lab run scaling --scale 100 --set cluster.workers=2 --set duration=45s --set watch.sample=0.02 --set groups.steady.site.kb=16 --store file:///dev/shm/store

The witness is no gain: its runs saved more pages, probably while their slower cancels went out. The differences are within the noise. These runs were not repeated with the 20 ms, which can make up to five times as many objects.

- **A restore** of 10,000 crawls (41,000 keys) from Ceph took 3.7 s onto empty disks and 3.2 s onto old ones. Three seconds of that are a wait, for leases that the store may never have seen.
  Pages were saved at the full rate 10 to 15 s after the coordinators had convened. That was `lab run scaling` cut down to 20 workers and a page in 6 s for each crawl, with the faults of `old-disks`.
- **With the store away for a minute**, starts took 34 ms at p99, and no answer took more than 906 ms (`lab run store-away`).
- **Every convening needs the store**, and makes each crawl fetch again what it had not committed. A lone coordinator convenes whenever it starts.

`lab run old-disks` and `old-disk-alone` pass on a folder and on Ceph, with hundreds of objects collected between the faults. Six planted bugs are each caught within 51 runs of the seeded tests:
no comparison with the store, progress or a token shown early, garbage collected early, tokens that do not jump, and revisions that fall.

## What failed, and wrong guesses
- **We thought that only counts had to wait.** The lab's check of fencing failed at once: a new token was shown beside the last holder's old count, so that holder seemed to have saved pages after it was replaced.
  Later a crawl was shown as paused for `max_frontier` with nothing discovered. Both now wait for the commits before them.
- **We thought that starting again from the heads was cheap.** With 10,000 crawls on 20 workers it swamped Ceph, which refused the reads. The retries used up the machine's ports, and next to nothing was saved for six minutes.
  A worker now has at most 16 reads open for the crawls that it resumes. It was not tried with a thousand workers.
- **We thought that a cluster could not fence itself.** One seed in 300 did: a coordinator's call to the store outlasted a convening, and it went on to open an epoch for its old group. It now checks, after listing, that its group is still at work.
- A coordinator that read the ledger just before another opened the epoch took its own group's first snapshot for a reason to restore, and was out for 3 s.
- **A full store can witness nothing**, so a user could no longer make room by deleting a crawl. That one deletion now goes ahead unwitnessed if the store says that it is full.
- We first meant to compare revisions alone. But an old disk may end in a deposed leader's writes, which nobody accepted, and so have a higher revision than the store. Each object's name now says which revision was witnessed before it.

## What is left
- What is accepted while the store is away rests on the coordinators' disks alone. A worker that joined in that time is unknown to old disks, and if they pass for good ones, it may overlap with another at a host until its next renewal.
- A deposed leader's disk can still pass for good, if the others lost theirs within one upload of taking over.
- An old set of coordinators that is still alive learns that it is fenced at its next write, within 15 s. Until then, or while it cannot reach the store, it shows its own last counts.
- The copy is not redundant. A damaged object stops a restore until the operator gives up what it held.

## Later fixes, from the long end-to-end tests
We had run those tests only in part, and the whole of them found three defects.

- **A cluster that was restarted on a full store did not come up.** Claiming an epoch takes a write, and without the API nobody could delete a crawl to make room. We thought of keeping some ballast in the store, to
  delete at such a time, but workers would race the witness for that room. Instead the claim is put off. The epoch opens after the usual comparison, which only reads, and each head takes along what the store has of it,
  so that users are shown just that. Nothing new is shown or collected until the claim has been made. If other coordinators have used the store by then, this set stops, and catches up when it is restarted.

  Our first version of that was unsafe, and 21 of 500 storms of failing disks showed it. The epoch's number was recorded nowhere, so old disks used it again, with the same tokens, and workers ignored a leader that
  seemed to be older than the last. A full store can record only a deletion. So each claim sets six numbers aside as empty markers, and an epoch that cannot be claimed takes one by deleting it. After five such
  restarts, or if all disks are empty, the cluster waits for room.
- **A change could be refused with "the crawl is finished" while its status said "running"**, since only the status waited for the witness. The refusal now waits too, and is a 503 if the store is away.
- **A cancel could answer with counts that rose later**, when the leader died just then. The wait of 900 ms was meant for the store, but an election used it up. The answer now gives up only if this
  coordinator's own attempts to reach the store are failing.

## Later fixes, from a review of the full store
An independent review found four holes in the epoch that is opened on a full store, and reproduced each in simulation. All are closed.

| the hole | now |
|---|---|
| An unclaimed epoch kept its low number, and closed a later set's claim. That set's snapshot then won every restore, and a count fell from 8 to 3 | The unclaimed epoch stops if it finds a claim with a higher number |
| Each try at opening took a spare number. If reads failed for 3 s, all were gone, and the first restart did not come up | A group takes one number for all its coordinators and tries: see below |
| A folder did not sync deletions, so a power loss could bring a spare back, and a token was issued twice | Deleting an object of up to 64 bytes is synced. Our first fix synced only empty objects, and spares are not empty. Syncing every deletion would have added a sync to each piece of garbage |
| Copies of the disks are started on a full store while the old set still runs. The old set witnesses more when room appears, and the new one takes that for an object that was on its way. A count fell from 4 to 3 | The new set fences the old one by a deletion: see below |

### A full store can fence
An epoch was closed by storing a marker, which a full store refuses. We weighed these, and built the last.

| option | why not |
|---|---|
| Serve nothing until there is room | The simplest by far, but users need the API to delete a crawl |
| Number epochs by the clock, and drop the spares | Tokens would then rest on clocks, and it fences nobody |
| Let the new set yield if the old one has stored more | It cannot tell a live set's object from a dead one's that landed late. It would stop, or drop what it had accepted, for no reason |
| Make deleting the claim the only way to close an epoch | It would remove the markers. But an upload that lands late brings a claim back, also when the store has room |
| **An epoch is open while its claim exists and no marker closes it** | It costs a second read for each object, side by side with the first |

So a group that convenes on a full store deletes the other claims, and then lists, which is the same argument as before. Empty disks no longer need an exception, and can be restored while the store is full.
The design is not simpler than it was: the spares stay, since nothing else records that a number has been used.

The spares ran out because each coordinator deleted one before the group had agreed on anything. Now the number goes into the ledger first, where only one coordinator's write succeeds, and the spare is deleted
before the epoch opens. A claim is also stored after its spares, since a store that filled up in between was left with none that could be used. Both reproductions are now tests, which fail without the change,
and 500 storms of failing disks pass.

Two cases are left, and both need a second set beside a live one. A claim that is on its way can still land after it was deleted, if room appears just then. And two sets that both convened on a full store have no claim
to delete, so the first to find room wins, and the other may stop it as it stops itself. Later checks found [two more](#late-uploads-and-a-full-store), which need no second set. That file says how they were mended, and what is left.

## Later fixes, from a thousand seeds
- **A crawl that nobody knows.** Seed 217 lost a crawl with all disks after two requests, and before its POST was answered. The repeated POST made another, and the judge took the first for a stranger.
  An id made from the idempotency key would hide that, but not safely. Ids must sort by time, for lists, WASAPI and the expiry of keys, and a key may be used again after a day or a deletion, when the old id's objects may still exist.
  Starting a crawl only once it is witnessed would add an upload to every start, about 20 ms to the present 7, and could not hold while the store is away. No promise was broken, so the judge was wrong. It now charges such requests to the
  crawl that took the lost one's place, under every rule, provided that the lost one was never witnessed and asked before the epoch that lacks it.
- **124 calls to the store in a second**, where seed 40 allows 120. We expected retries after the outage, and found none. A merge of files read each table's root eight times, once for each kind of row, and a new holder read
  runs of a few hundred bytes block by block. Each is now read once. The most in a second fell from 138 in 60 runs to 95 in 100. What remains is the work of a frontier that has 10 KB of memory, and no rule bounds its rate.
- **All coordinators restart while the store is away**, in `lab run small-sites-in-faults`. They cannot know that their disks are not old, so any count might be lower than one that was shown, and any token one that was used.
  The audit now leaves the time from that restart until the store's return out of the ten seconds that it allows. With the fault at its first time, seed 9105 passes.

## Bugs that were found later

### L1: most coordinators returned on old disks, and saved pages were destroyed

**How it showed.** The ledger went on from the old disks without a warning. Counts fell, and the collector deleted pages that only the lost writes had named.

**Cause.** Raft cannot tell that a majority has forgotten.

**Fix.** It was mended by the witness (`internal/ledger/witness`), which keeps a copy of the ledger in the store. Nothing is shown or deleted before the copy has it, and coordinators that convene catch up from it.

**Tests.** `TestOldAndEmptyDisksCatchUpAndFenceTheHolder` and `TestNoCountFallsUnderSeededFaults`. One of the planted bugs of `internal/faulttest` takes the comparison with the store out.

**Cost.** Counts trail by about 100 ms, and coordinators that have lost their quorum to restarts serve only once the store answers.

**Checked independently.** Old and empty disks are among the seeded faults of `internal/faulttest`. What the witness cannot cover has tests that are expected to fail, in `witness/limits_test.go`.

#### What no fix can mend
While the store is away, crawls must still start and stop, and an answer waits for it for at most a second. Both open cases follow from that promise.

**A change that is accepted during an outage** can only be on the coordinators' disks. If those are lost before the store is back, no copy is left. The one way out is to refuse the change, which the promise forbids.

**A crawl starts before the store has it.** A store that takes five seconds cannot be told from one that is away until those have passed, and a start is due within two. So some crawls must start unwitnessed.
To hold each start back for up to a second would close the gap only while the store is quick, when it lasts for one upload and the `POST` has not been answered. Every start would pay that upload.
Nothing of such a crawl has been shown as saved, so its pages are uncommitted work, which may be fetched again. To make it again under the same id, that id would have to follow from the request alone, but ids begin with the time at which they were made, and lists rest on that order.

A set of coordinators that another has replaced is in [ledger 9](#ledger-9-coordinators-that-had-been-replaced-served-on-while-they-were-idle).

#### Late uploads and a full store
A full store can record only deletions, and an upload that was on its way can undo one. An independent check found three cases. Each needs a store that takes an upload at about the time when it refuses a convening's.

##### A spare that landed late had a token issued twice
A spare landed after it had been used. Old disks that then convened on the full store used its number again, and so its tokens.

**Fix.** Each try at a spare has a new name. A second marker, its offer, follows only if that name was uploaded once and answered. The S3 client may send several uploads for one call, so it now counts them.
A spare without an offer is ignored, and an offer without its spare says for good that the number is used. Only the six highest numbers on offer are taken, since they follow every claim. See `witness/spares.go`.

**Test.** `TestASpareThatLandsLateIssuesNoTokenTwice` lands uploads that failed, and uploads that a hedge overtook. At first it stored again spares whose only upload had been answered, which no store does, but a proxy may: see [what is left](#what-is-left).
No design survives a store that can undo every deletion: with the same old disks, the second convening then sees exactly what the first saw.

**Cost.** A convening stores 12 markers for its spares where it stored 6, and up to 36 stay where 6 did. They go side by side, so it waits for two uploads in a row and not for six. A spare whose upload was hedged is stored anew.
To keep the store's copy as small as before, an epoch's `closed` marker is kept for 40 convenings and not for 100. Its claim is deleted long before, which closes it too.

##### A claim that landed late made a count fall
A claim landed after a second set had deleted it. The first set went on, and the second dropped what that had shown since. The repeats of [ledger 12](#ledger-12-coordinators-could-not-convene-while-the-store-lost-some-answers) made it likelier.

**Fix.** A recorder now also checks its guard, which is a spare on offer for the next number. Every later epoch on a full store deletes that, and no upload can bring it back, however often a claim is repeated.
The later epoch lists the store once more after the deletion. If the store has gained an object, it starts over.
A coordinator also checks its quorum just before it sends a claim, so its set's next epoch finds the offers and takes a higher number.

**Tests.** `TestAClaimThatLandsLateDoesNotReopenAReplacedSet`, `TestASecondSetTakesOverWhatTheFirstShowedUnderALateClaim`, and `TestGoodDisksKeepTheirChangesIfAnObjectLandsWhileTheyConvene` for the other side.
Good disks now also keep their changes if an epoch without a snapshot lies between the late object's and a full store's (`TestChangesOnAFullStoreOutlastALateObjectFromBeforeAnEpochWithoutASnapshot`).

**Cost.** Each check reads three markers where it read two, and a coordinator's first check lists the ledger's objects.
If the guard is removed by hand, the coordinators stop until they are restarted, as they do without their claim.

##### A first snapshot that landed late stopped the only set
An epoch's first snapshot landed after the next epoch had opened. That one took it for the work of a second set, and its coordinators stopped until they were restarted.

**Fix.** The guard closes every lower epoch, whether it has been claimed or not. So their late objects were never witnessed, and are ignored. An unclaimed epoch yields only to one with at least its own number, and does so before it closes anything.

**Tests.** `TestAnEpochsFirstSnapshotThatLandsLateStopsNoCoordinator` and `TestOfTwoSetsThatConvenedOnAFullStoreTheLaterGoesOn`.

##### Checked independently: two faults of these fixes
**A slow store kept coordinators from convening.** The S3 client hedges after a second, so on a slow store it hedged nearly every spare, which was then stored anew.
Only the end of its budget for hedges broke that loop. With uploads of 2.5 s or 5 s, some runs did not serve within five minutes and left over 700 spares. Before these fixes they had served after 20 s or 40 s.
Each try at a spare now waits longer before it is hedged, by as long as all tries before it took. The same runs serve after 13 s or 25 s (`TestASlowStoreDoesNotHaveEverySpareHedged`).
With the real client on simulated time, a gateway that hangs or is dead, and a third of all answers lost, cost no more than before. If every request takes 5 s, coordinators do not convene, and did not before: an upload and its proof pass the witness's timeout.

**A listing that missed a new spare stopped the only set.** A store may read its index in parts, and so list an offer but not the spare that was stored just before it. That looked like a successor.
With a simulated store of two parts, a coordinator stopped in 32 of 665 runs of restarts and slow calls. A listing that shows a successor is now made again, and only offers that both have count (`TestAListingThatMissesANewSpareStopsNoCoordinator`). It was not seen on a real store.

A second independent check read both repairs, and made 1,200 simulated runs with listings in three parts, slow and lost calls, a full store, old disks and second sets. No token was issued twice and no count fell. A coordinator stopped wrongly in one run, for the last reason under [what is left](#what-is-left), and in 37 of 600 runs without the second listing.

**The replaced test** fails if a hedged spare is offered, and if tries share a name. Its first form asked for more, so it stays as an open case below.
To keep `closed` markers for 40 convenings is safe, since the claim and the guard are gone long before. With 100, the store's copy passes the bound that its test sets.

##### A slow coordinator stopped both sets
A coordinator that was slow to convene did not notice that the rest of its set had opened an epoch, or was about to. If a second set had closed that epoch meanwhile, the slow one claimed a higher number and closed the second set's.
Its own set never used that number, so both stopped.

**Fix.** After each listing, and before it stores a marker, a coordinator checks that the ledger's record is still the one with which its try began.
If the listing shows that its group has been outbid, it writes that record again, so that no try which began earlier can open the closed epoch. It then pauses for a random time, which grows with each such round. See `speakForGroup` in `witness/open.go`.

**What we tried.** Two sets convened together on simulated time, on good, old or empty disks, with their six coordinators up to a second apart and calls of up to 300 ms.

| | runs | both sets stopped | neither served within 40 s, and neither stopped |
|---|---|---|---|
| before | 1,000 | 595 | 0 |
| the check alone | 1,000 | 520 | 0 |
| the write too | 1,000 | 0 | 11, and one of them not in ten minutes |
| the same, at most eight times | 2,000 | 32 | 0 |
| **the write, and growing pauses** | 3,000 | 0 | 0 |

**Tests.** `TestASlowCoordinatorOfAReplacedSetDoesNotStopTheSecondSet` and `TestASlowCoordinatorLeavesOneSetRunningIfItsOwnIsStillRestoring`.

**Cost.** A convening makes one more call to the ledger for each round of markers. If both sets are still convening, either may be the one that goes on.

##### A lost spare stopped a coordinator that restarted
A spare that the store had lost looked used, so a coordinator that restarted took itself for replaced. The offers above had brought that.

**Fix.** Once an epoch has been witnessed, one of its coordinators has had a guard while there was no successor. Every successor on a full store deletes that guard, and leaves its offer.
So a coordinator of such an epoch now judges by the spares of the next number alone, as those that did not restart always have. It costs nothing.

**Tests.** `TestALostSpareStopsNoCoordinator`, and `TestARestartedCoordinatorOfAReplacedSetTakesNoNewGuard` for the other side.

##### A late object cost good disks their changes
An epoch on a full store remembered only the name of the store's last object. If another landed, the next convening took the ledger for behind and restored it, although the object had come from that very ledger.
All that had been accepted while the store was full was lost.

**Fix.** Such an epoch's record now keeps the record that it replaced, and the revision at that time, until its first snapshot. An object that has landed since is judged by those, as it would have been had it landed sooner.
That also holds for an opening that is cut short, so one that starts over no longer has to put the former record back.

**Tests.** `TestChangesOnAFullStoreOutlastALateObjectAndAnotherRestart` and `TestChangesOutlastALateObjectAndAnOpeningThatIsCutShort`. `TestALedgerThatLacksALateObjectShowsNoCountThatFalls` is for the other side.
We also made 1,200 simulated runs of restarts, full stores and late uploads. Of the 600 on good disks, 136 lost an accepted crawl before, and none now. In none of the 1,200 did a count or a token fall, or a coordinator stop.

**Cost.** `WitnessRecord` has two more fields. The format's number stays, since a coordinator that ignores them restores the ledger as before. An opening that starts over for a late object waits 3 s first.

**Checked independently.** The fix at first let a count fall that had not fallen before. The former record could be that of a restored epoch without a snapshot, which ignores every late object, although other disks may have shown it.
So only the record of the object's own epoch was allowed to vouch for it, until a later fix below could tell whether other disks have convened (`TestALateObjectThatOtherDisksHaveShownOutlastsALedgerThatWasOpenedOnAFullStore`).
A second check found that the count still fell if the opening on the full store had been cut short. The rule was widened to the record of every earlier group, and that later fix has replaced it too (`TestALateObjectThatOtherDisksHaveShownOutlastsALedgerWhoseOpeningWasCutShort`).

##### A full store showed the count of a late object, which then fell
A ledger was restored, and its epoch claimed. Before its first snapshot, an object of the closed epoch landed, which the ledger rightly ignored. The coordinators then convened on a full store, and showed counts as the store had them: 4 pages, and 3 once there was room.

**Fix.** A head does not take along a stored head that is ahead of it, and is shown with its own counts. It costs nothing.

**Test.** `TestAFullStoreShowsNoCountOfAnObjectThatARestoreCameTooSoonFor`.

##### These four fixes were checked independently
Simulated runs mixed restarts on good, old and empty disks with lost ledger writes, late uploads, and stores that were full, nearly full, slow or flaky. They found the one regression above.

| | before the four | now |
|---|---|---|
| two sets convened together, and both stopped or neither served | 50 of 100 | 0 of 600 |
| good disks lost a crawl that they had accepted | 23 of 400 | 2 of 800 |
| mean time to convene, with a quick store and with calls of up to 800 ms | 38 ms, 3.3 s | 39 ms, 3.3 s |
| the same with calls to the ledger of up to a second | 5.5 s | 6.0 s |

On good disks no count fell. On old and empty disks one fell in 4 of about 3,500 runs. The two that we traced were the case below in which restored disks return; the other two did not show again in over 100 repeats each, so they could not be traced. The next section has the likely cause.
No token fell, no coordinator of an only set stopped, and no record passed 1,000 bytes. In 400 runs that mixed the former witness with the new one, before the regression was mended, no count fell either.

##### Why counts still fell in simulated runs
A second check kept a trace of every run, and compared the witness before these fixes (ffef108) with the one after them on the same seeds. That was before the fixes of the sections that follow. All runs had old and empty disks, late uploads and a full store.
The dense runs convene far more often, and can also delay snapshots and changes while markers go through.

| runs in which a count fell | ffef108 | after the fixes above |
|---|---|---|
| 6,000 runs like those above | 3 | 2 |
| 3,000 dense runs | 23 | 21 |
| the same 3,000 seeds, with room in the store at the end | 34 | 22 |

In every trace, the count that fell had been shown on a full store, which had it from an object that had landed late. In those that we read in full, an epoch that was claimed before that landing lacked the object, and later prevailed.
It does so if its disks return, which was known, or if its first snapshot lands late too, which was not. Both are older than these fixes. The first is mended in the next section, and the second is under [what is left](#what-is-left).
The two runs that could not be traced were probably of these kinds, but we cannot show that. No token fell, and no coordinator stopped.

Three seeds of the second row fell only after the fixes. A ledger that lacks such an object then showed its own count at once, where it used to show the store's until there was room. With room at that point, all three fall on ffef108 too. If room comes only later, ffef108 may escape the fall, as it did for two of them in the third row.

##### A late object that only other disks had shown was lost
An object landed after a restore had claimed its epoch, and before its first snapshot. Other disks then convened on a full store, restored that object, and showed 4 pages. When the first disks returned, they showed 3.

**Fix.** Every epoch's record now keeps a former record until its first snapshot. After a restore, that stands for the last object that was restored.
A claimed epoch still ignores late objects, unless the store shows that a later spare has been used. Only other disks can have done that, and they may have shown such an object, so the ledger is then judged by its former record. See `comparable` in `witness/open.go`.
An opening that was cut short may have left its own spare to other disks, so that spare counts as a later one. Without this rule, the count of `TestALateObjectThatOtherDisksHaveShownOutlastsALedgerWhoseOpeningWasCutShort` fell again.

**Tests.** `TestALateObjectThatOtherDisksHaveShownOutlastsTheReturnOfARestoredLedger`, and `TestARestoredLedgerKeepsItsChangesIfNoOtherDisksHaveShownMore` for the other side.

**Cost.** Disks that return in that case lose the changes that the store never had, as they would if the other disks had stored anything. The record has no new field.

##### A late object hid the counts of a crawl that it retired
A ledger rightly ignored a late object, in which a finished crawl had retired. On a full store it then showed that crawl as the store had it, which was as running and with no pages.

**Fix.** What a full store shows is read without the last objects that the ledger lacks, by its former record. See `loadIncluded`. It can cost such a convening one more read for each late object.
At first a crawl that was missing from the ledger counted as such a lack. If good disks had deleted and forgotten it on the full store, they then left out an object that they had shown, and another crawl's count fell from 4 to 3 (`TestACrawlThatIsForgottenOnAFullStoreLetsNoOtherCountFall`).

**Test.** `TestAFullStoreShowsTheCountsOfACrawlThatAnIgnoredObjectRemoves`.

##### A late object cost a ledger that was restored from a full store its changes
If an object that such a ledger lacked landed late, and the coordinators convened again before there was room, they restored it again, and lost what they had accepted in between.
A first attempt ignored every late object of a lower epoch. A count then fell from 4 to 3, since a full store showed it as that object had it, and other disks might have shown it too. The last two fixes deal with both.

**Fix.** An epoch that has been opened on a full store now ignores late objects just as a claimed one does. It costs nothing.

**Tests.** `TestChangesAfterARestoreOnAFullStoreOutlastALateObjectAndAnotherRestart` and `TestGoodDisksIgnoreAFirstSnapshotOfOthersThatLandsLate`.
`TestALedgerThatLacksALateObjectShowsNoCountThatFalls` wanted 3, 4 and 4 pages, which was the restore that lost the changes. It now wants 3 each time.

##### Checked independently: the last three fixes
The same seeds ran before and after them. The check found one regression, that of the forgotten crawl above, and it was mended before these runs.
They were made before the rule for openings that are cut short, and before the mends of the next section.

| | before | after |
|---|---|---|
| 1,900 runs of ten convenings, most on a store that was full or took uploads late: good disks lost a crawl that they had accepted | 4 | 0 |
| the same runs: a ledger lost a crawl that it had accepted since the last change of disks | 94 | 0 |
| 1,800 runs of mixed faults: a count fell, on old or empty disks | 1 | 0 |
| 100 runs of two sets that convened together: both stopped, or neither served | 0 | 0 |
| mean time to convene, with a quick store and with calls of up to 800 ms | 40 ms, 3.3 s | 39 ms, 3.2 s |

On good disks no count fell. No token fell or was seen twice, and no coordinator of an only set stopped. In the first 1,900 runs no record passed 1,500 bytes.
Each fix's tests fail without it, and passed 100 times with it.
The changed `TestALedgerThatLacksALateObjectShowsNoCountThatFalls` is as strict as it was. It has the same faults, and wants an exact count at the same three points. The fourth page had never been shown, so nothing promised it. The test still fails if a full store shows the late object's count.

##### A second check of the last three fixes
It found four ways in which returning disks ignored a late object that other disks had shown. Three had come with those fixes.
- An opening that was cut short had left its spare to the other disks. That is the rule above, and `TestALateObjectThatOtherDisksHaveShownOutlastsALedgerWhoseOpeningWasCutShort`.
- The same, but the object had landed before that opening, and the epoch before it had ignored the object. The rule now holds whenever the object landed after any record of the chain was written on a full store (`TestAnIgnoredObjectThatOtherDisksHaveShownOutlastsALaterOpeningThatWasCutShort`).
  That costs changes: good disks lost an accepted crawl in 3 of the 800 runs of the table's last row, and in 1 without it. All three seeds lost one before the three fixes too.
- Empty disks that restored nothing had no former record. They now get an empty one, which lacks every object (`TestALateObjectThatOtherDisksHaveShownOutlastsALedgerThatBeganEmpty`). On a store with room, this bug was older than the fixes.
- An older release's record of a full store has no former one either. It is restored again for a late object, as it used to be (`TestALateObjectThatOtherDisksHaveShownOutlastsAnOlderReleasesRestoreOnAFullStore`).

Each of these tests fails without its mend, and passed 100 times with it.

| dense runs, on the same seeds | before the three fixes | with them and these mends |
|---|---|---|
| 3,000 on old and empty disks: a count fell | 21, from the table above | 12 |
| 1,000 on good disks: an accepted crawl was lost | 26 | 0 |
| 2,000 with openings that are cut short, on old and empty disks: a count fell | 9 | 5 |
| 800 with such openings, on good disks: an accepted crawl was lost | 18 | 3 |

Every seed that failed afterwards had failed before. All 12 traces of the first row have a late object that a full store showed, and a snapshot that landed late. On good disks no count fell. No token fell, and no coordinator stopped.
The check also read the mend for the forgotten crawl, and found no fault. Its test fails without it. Tenants and lists of webhooks, whose absence still counts as a lack, are never deleted.

##### Checked independently: these four mends
The check looked for regressions against ffef108 in likely cases, and found none. Each mend's test fails without it.
Each simulated run had ten restarts of all coordinators, a third of them with no wait for the last convening to end, and some restarts of one. The store was quick, slow, flaky or full, or had room for markers alone. Calls that were on their way at a crash still landed.

| runs in which an accepted crawl was lost | ffef108 | now | either, by chance, at each convening |
|---|---|---|---|
| 457 on good disks | 14 | 0 | 11 |
| 456 from a first start | 16 | 0 | 14 |
| 456 with one restore from old or empty disks, counting the crawls accepted since | 8 | 0 | 4 |
| 1,231 from a ledger that has a crawl and no record, as f72ae09 leaves it | 41 | 0 | not run |

In each loss of the last column, ffef108 either convened last, or had written the record before on a full store. The second case is under [what is left](#what-is-left).
In no run did a count or a token fall, or a coordinator stop, and all served at the end. No record of the present witness passed 750 bytes.

Over 200 restarts, the record stayed within 17 bytes on a quick store, 35 on one that took no snapshot, and 509 if that was also full at five restarts in six.
It does grow, by about 95 bytes a restart, if the store is full at every convening, takes a claim in between, and never takes a snapshot. After 200 such restarts it had 18,874 bytes. Nothing was lost, and the first snapshot brought it back to 17.

##### Good disks on a full store showed the count of a first snapshot that had landed late
A ledger had shown 4 pages on a full store when the first snapshot of earlier disks landed, with 3. The ledger rightly ignored it. But a full store was shown by its last epoch alone, so the next convening showed 3 until there was room.

**Fix.** A former record names the last object that a full store has shown. If that is of an earlier epoch which the ledger follows, no head is shown lower than it was then. See `keepShown` in `witness/open.go`. It has no part in whether a ledger is restored.

**Tests.** `TestGoodDisksOnAFullStoreShowNoCountOfAFirstSnapshotOfOthersThatLandsLate`, and `TestDamageToWhatAFullStoreHasShownStopsNoConveningAfterALateFirstSnapshot` for the other side.
`TestAFullStoreShowsNoCountOfAnIgnoredSnapshotThatALaterOneHides` shows why the ledger must follow that epoch. Without that condition it shows 4 pages, where a restore has 3.

**Cost.** Such a convening reads the earlier epoch's objects too. So does one whose own first snapshot after a full store has landed but was never confirmed.

**What we tried.** Each simulated run had eight convenings, with late uploads, full stores and openings that were cut short, most runs on changing disks. The same seeds ran before and after.
In 4,000 runs that began as this case does, a count fell in 184 before and in 163 now, and as many crawls were lost. No seed failed only afterwards, there or in 4,000 other runs.
In 1,500 more, with records as an older release writes them, five did. Those five depend on chance: in 40 repeats each, they failed 140 times before and 144 times now.
A first form also read epochs that the ledger does not follow. It then showed a count for the first time, which fell on other disks, in 1 of 1,000 runs.

**Checked independently**, in simulation only, on 3,600 seeds before and after. They had flaky and slow stores, second sets, deleted and retired crawls, and records as an older release writes them.
Every convening served, and took as long as before. No crawl was hidden, and no count was shown that the store had never had.
In the 1,600 runs without late uploads no count fell, and the fix raised no head, although it read the earlier objects in about a third of them.
Of 400 runs that began as this case does, with ordinary records and a quick store, a count fell in 365 before and in 164 now. Each of those took other disks or a claim first: see below. On no seed did a count fall only afterwards.

##### What is left
Each has a test in `witness/left_test.go` that is expected to fail.
- Two sets that convene at the same moment on a full store can take the same spare, and so issue the same tokens, since the store has no conditional deletion.
  No choice among the spares can rule that out. On a full store, a set can say who it is only by which markers it deletes, and there are far fewer such choices than raft groups.
  So some two groups on the same disks make the same calls, and if they do so in step, each sees just what it would see alone. To spell a group's 64 bits by deletions would take over a hundred markers for each spare, at every convening.
  We tried that, with 128 markers for each spare. The store's copy reached 9,311 objects where 220 are allowed, and with uploads of 1.5 s coordinators had not convened after 12 s. In all 24 runs of the test, a set did not serve within a minute.
  To serve nothing until there is room is no way out, since users need the API to make room. So we also tried to serve, but to give no crawl a holder or a new token until the epoch has been witnessed.
  This case's test then passed. But no crawl could start, four other tests failed, and old disks showed a lower token than had been shown before, in 19 of 300 simulated runs and in none without it. Neither was kept.
- A restored ledger's first snapshot may itself land late, after other disks have shown, on a full store, a late object that it lacks. Old or empty disks then restore that snapshot, and the count falls. Good disks no longer do (`TestALateObjectThatAFullStoreHasShownOutlastsALateSnapshotThatLacksIt`).
  They cannot know better. A full store keeps no trace of when a spare was deleted, so it looks just the same if that snapshot landed and was shown before the other disks convened. Each of the two may hold a different next page of one crawl, and only one can be restored.
  Good disks show that snapshot's lower count on a full store if a claim or an older release has dropped the record of what they showed before, or if the objects that they showed are lost. It lasts until there is room.
  We tried to show the higher of that count and the one by the ledger's first former record, which a claim keeps. Counts then fell in 145 of the 4,000 runs above and not in 163.
  But that record does not say that its count was ever shown. In one run it was shown for the first time, and then fell on empty disks, where nothing had fallen before. It was not kept.
- An older release's claimed epoch has no former record, so until its first snapshot it ignores a late object that other disks have shown. Nothing says which objects it includes.
  We tried two fixes, and the test passed with each. The first restored such a ledger whenever other disks had used a later spare. Of 1,000 simulated runs, 41 more then lost a crawl that returning disks had accepted, and counts fell as often.
  The second restored it only if the store also had more pages of some crawl. Of 1,500 dense runs, a count then fell in 73 and not in 79, but in two of them it had not fallen before. Neither was kept.
- Nor has an epoch that an older release opened on a full store. If an object lands late, even good disks are restored at their next convening, and lose their changes, as they did under that release. To ignore the object let a count fall: see above.
  We also tried to ignore it unless other disks have used a later spare. The test passed, and of 1,000 simulated runs, 13 lost a crawl that had been accepted since the last change of disks, where 104 had.
  But the ledger then goes on with a record that can vouch for no object, where a restore gives it one that can. In two of those runs, disks that returned after others lost a crawl that they used to keep, and did so in all 30 repeats. It was not kept.
- Nothing says who deleted the spare of an opening that was cut short. If an object has landed late, we mostly take it for other disks, so a ledger that cannot vouch for the object is restored, and loses its changes.
  That is a restored ledger, or good disks whose own first snapshot lands after a later claim has dropped that epoch's record. To take it for the same disks let counts fall: see above.
  If a claim lies between the landing and that opening, the record no longer says that the object was late, and a count that other disks have shown falls.
  This came with the last three fixes, for a ledger that had been opened on a full store. Before them it was restored as soon as it met the object, and lost its changes instead, whether or not other disks had convened.
  We tried to take that spare for other disks always. The count no longer fell, but good disks lost an accepted crawl in 32 of 1,000 simulated runs, and in 4 without it.
  We also tried to make the store say who it was. Each number had two spares, and an opening noted in the ledger that it had deleted the first before it deleted the second. Both tests passed, and good disks lost a crawl in none of those runs.
  But it doubles the spares, so `TestTheStoresCopyIsBoundedAndReadsCostItNothing` (239 objects) and `TestASlowStoreDoesNotHaveEverySpareHedged` failed, and it needs a new field in the record.
  In 5 of 2,000 runs, disks that returned after others lost a crawl that they used to keep. It was not kept, but it is the most promising of these attempts.
- A proxy that repeats an upload which has been answered can bring a used spare back. Old disks on a full store then issue its tokens again.
  If it repeats the claim's upload too, the disks and the store are exactly as the first convening found them. So a second cannot know which tokens the first has issued, unless it trusts the clocks. It can be sure to issue none as low only if it issues none. That is the second attempt for two sets, above.
- If the store loses an epoch's guard, its coordinators take themselves for replaced, as they always did for a lost claim. A restart of all mends it (`TestALostGuardStopsNoCoordinator`).
  No fix can tell that loss from a second set on a full store. Such a set can leave no trace but deletions, and whatever it deletes, a store could lose. To go on would let counts fall.
  Before an epoch's first snapshot, the loss of any spare does the same, since a successor may then have deleted its own number's spare before the guard was stored.
  The same holds for a store whose spares have no offers, which no release wrote: such a build must be replaced on all coordinators together.

### ledger 1: a deposed leader's disk won over the store's last object

**How it showed.** Found by reading. A leader is cut off with writes that nobody accepted. The others commit, the store witnesses that in one object, and users see it. If the others then lose
their disks before a second object is stored, the ledger went on from the deposed leader's disk: a count fell, a cancel was undone, or a new crawl was gone.

**Cause.** The disk's own writes gave it as many revisions as the store had, and only a second object would have shown that it had missed an announcement.

**Fix.** If the disk never heard of the store's last object, the coordinators read that and compare it with the ledger (`rules.Lacks`). They restore if the ledger cannot have followed from it.
Doubt counts for the disks, since good ones may hold writes that the store never got. So a deposed leader that wrote the very same key can still win, unless it is a crawl's record or head.

**Tests.** `TestALongerHistoryDoesNotWinOverASingleLaterObject`, and `TestGoodDisksWinOverAnObjectThatWasStoredAndNeverAnnounced` for the other side.

**Cost.** At most one more read when the coordinators convene.

**A later fix.** The comparison is left out if the object is lost, since nothing could be restored from it. An independent check found that one lost copy was enough for that, if the other could not be read just then.
The deposed leader's disk then won, and a count fell. The coordinators now wait for the other copy (`TestALongerHistoryDoesNotWinWhileTheOnlySoundCopyCannotBeRead`).

**That fix was checked independently** in 72 simulated runs, on good disks and on a deposed leader's. Each copy was sound, damaged, missing, failing for 15 s, hanging for 15 s, or unreadable for good. A count fell only if both copies were lost.
It has a cost. If one copy is lost and the other can never be read, even good disks wait, until that copy is removed.

### ledger 7: a read showed a change that old disks then undid

**How it showed.** A status showed a crawl as suspended, or under its new name, while the change itself still waited for the store. All coordinators then returned on old disks, and the crawl was as before.

**Cause.** Only the answer to the change waited for the witness.

**Fix.** A status or a list that shows such a change waits as that answer does (`Server.confirmShown`).

**Test.** `TestAReadShowsNoChangeThatTheStoreIsAboutToWitness` in `internal/faulttest`.

**Cost.** Such a read takes up to one upload longer, and under a second if the store has just gone away.

### ledger 8: a running coordinator exited while a wrong store answered

**How it showed.** The gateways led to another cluster's store for a while, two coordinators restarted, and the third exited when they convened. A coordinator also refused to start if one gateway of two was wrong.

**Cause.** The check for a mistyped `--store` ran at each convening, and failed for any wrong gateway.

**Fix.** It runs only when the process starts, and passes if some gateway has the cluster's claim. Calls avoid the others anyway, since L3.

**Tests.** `TestAWrongStoreIsOnlyAnOutageToAMemberThatHasServed` and `TestOneWrongGatewayDoesNotKeepACoordinatorFromStarting`.

**Cost.** One more listing at a start.

### ledger 9: coordinators that had been replaced served on while they were idle

**How it showed.** After a second set had taken over the store, the first showed its old counts and states for as long as nothing changed in it.

**Cause.** A set learnt that its epoch was closed only when it stored changes.

**Fix.** An idle coordinator asks the store every second, and knows within two. A set that restores the ledger serves only 2.5 s after it has closed the old epoch, so the old set has stopped by then.
At first the check came every five seconds and nobody waited for it, which left up to ten seconds of old answers.

**What stays.** The store is all that the two sets share. To a set that is cut from it, being replaced looks exactly like an outage of the store, in which it has promised to answer with the last counts.
So no fix can keep both promises (`TestASetThatWasReplacedWhileItWasCutFromTheStoreShowsNothingStale`, expected to fail).
A set that begins on up-to-date copies of the disks does not wait, since it cannot tell itself from the same set after a restart, and each of those would take 2.5 s longer (`TestASetThatWasReplacedFromCopiesOfItsDisksShowsNothingStale`, expected to fail).
We tried that wait at every convening but the first. The test then passed. But sound coordinators served only after 2.6 s and 3.0 s, where a start is due within two,
and `TestCoordinatorsConveneWhileTheStoreLosesSomeAnswers` and `TestACoordinatorThatCannotWriteToTheStoreServesSoonAfterTheOthers` failed. It was not kept.

**Tests.** `TestAnOldSetStopsAlthoughItHasNothingToWrite` and `TestASetThatHasBeenReplacedShowsNothingStale`.

**Cost.** Two small reads for each idle coordinator each second. A restore already waited 3 s for leases, so it takes longer only if closing the old epoch took over half a second.

**Checked independently,** on a simulated clock. Under a store that failed, hung and came back at random, no sound set refused or delayed a read. No replaced set gave an old answer while its store took up to 450 ms.
A restore that has had to wait for the store serves 2.5 s later than it did, and one whose store takes 200 ms for each call 1.5 s later. A start on up-to-date disks takes no longer.
The tests above passed without the new wait, since the one for leases hid it. `TestASetThatReachesTheStoreLateStillWaitsForTheOneThatItReplaces` does not.

### ledger 11: a finished crawl was shown as running again

**How it showed.** In the recorded check, seed 8107, a crawl finished and its webhook was sent. The coordinators then restarted while the store was full, and listed the crawl as running.
It stayed so, and kept its place under `max_running`, until the store had room.

**The cause.** A crawl is shown as finished only once the store has witnessed its last commit. After a restart on a full store, that was judged by comparing the crawl's whole position with the store's copy.
But the new leader drops the log of a sealed crawl, which changes the position without a commit, and a full store can witness nothing.

**The fix.** Only the numbers of commits are compared.

**What shows it.** `TestAFinishedCrawlStaysFinishedWhenItsLogIsDroppedOnAFullStore`.

**The cost** is none.

**Checked independently,** for a finish that is shown with counts that the store lacks. None was found. Counts change only with the number of the commit, and a last commit that a full store lacks
stays hidden through two restarts and the dropping of the log (`TestDroppingItsLogShowsNoFinishThatAFullStoreLacks`).

The test fails with the fix undone. In the same case a cancelled crawl stays cancelled, and its first reads wait for up to a second.

### ledger 12: coordinators could not convene while the store lost some answers

**How it showed.** In the recorded check, seed 8108, all coordinators restarted while the store lost a third of its answers. They answered 503 for 13 s, until that ended.

**The cause.** Opening an epoch takes about a dozen calls to the store in a row. If one failed, the coordinator waited half a second and started over, so it needed a dozen successes without a break.

**The fix.** Each of those calls is now made again for up to a second. The repeats stay within the call's old time limit, so an upload can land no later than it could before.
The first call, which asks whose store it is, is not repeated. A coordinator that cannot reach the store at all therefore notices as soon as before that the others have opened the epoch.

**Tests.** `TestCoordinatorsConveneWhileTheStoreLosesSomeAnswers` loses every fourth answer. Without the fix nobody serves within a minute.
`TestACoordinatorThatCannotWriteToTheStoreServesSoonAfterTheOthers` bounds the cost.

**What stays open (P2).** A call through the real S3 client needs several requests, since a gateway must prove itself again after each failure. So with a third of the requests failing, most tries fail, and some calls fail for a whole second.
In 16 such runs on simulated time, with two gateways, the coordinators served after 1 to 28 s, and half of them within 5 s. Without the fix none of 16 served within a minute.
`TestCrawlsStartInTimeWhileCoordinatorsConveneWithAStoreThatFailsAThirdOfRequests` shows the late starts. Longer repeats would have to end as soon as another coordinator has opened the epoch, and that has not been built.

**The cost.** A coordinator that can list the store, but not write to it or read from it, serves a second or two later after a convening, and meanwhile makes up to fifty tries a second of each call.

**Checked independently,** in over 4,000 simulated runs with lost answers, late uploads and deletions, old disks, and a store that fills up. No count fell. Four runs met [older bugs of late uploads to a full store](#late-uploads-and-a-full-store), and none of 2,400 more without late uploads did.
The repeats made those a little easier to meet, until they were mended: a coordinator whose uploads fail may store its markers some seconds after the others have opened the epoch, as only a slow one could before.

### ledger 13: a restarted coordinator's list lacked crawls that were shown as running

**How it showed.** In the recorded check, seed 9002, two crawls finished while the store was slow, so they were still shown as running. One coordinator then restarted.
It rightly said 503 when it was asked for one of them. But its list of the tenant's running crawls was empty, with a 200, while the others showed both as running for three more seconds. Nothing was lost.

**The cause.** A restarted coordinator has never seen the head that the store has. `hidesStop` is then false, so that readers of that crawl wait.
But `shownList` took that for a finish which is shown, and left the crawl out of the running ones. The list never read it, and so never waited.
`hiddenStops` made the same mistake, so that coordinator gave the crawl's place to another, and more were shown as running than `max_running` allows. Only a test has shown that.

**The fix.** Both now count such a crawl as one that may be running (`othersMayHideStop`). A crawl that stopped before a new epoch opened is not counted while that epoch waits for its first snapshot, or every finished crawl in the ledger would take a place.

**Tests.** `TestARestartedCoordinatorsListLacksNoCrawlThatIsShownAsRunning` and `TestACrawlKeepsItsPlaceAtARestartedCoordinatorUntilItIsShownAsFinished`, in `internal/ledger/witness`, fail without the fix.
`TestACrawlThatFinishedInAnEarlierEpochTakesNoPlace` fails without its exception.

**The cost.** Such a coordinator answers 503 for the list of running crawls until the store has the finish, as it does for the crawl itself.

**Checked independently,** with running cases on simulated time. The first fix counted nothing until an epoch had been witnessed, which left three holes. A fourth was beside it. Each has a test that fails without its mend.
- A crawl that finished between an epoch's first snapshot and its announcement gave its place away on every coordinator, and was then shown as running beside its successor (`TestACrawlThatFinishesBehindAnEpochsFirstSnapshotKeepsItsPlace`).
- A restarted coordinator missed a crawl that had both begun and finished in such an epoch (`TestARestartedCoordinatorCountsACrawlOfAnEpochThatIsNotWitnessed`). A stop after the epoch's opening now counts, which mends both.
- It also missed a finish that a full store lacked, once the crawl had been sealed in the new epoch (`TestARestartedCoordinatorCountsAFinishThatAFullStoreLacks`). On a full store, a finished crawl without a known witnessed head now counts.
- Its ledger refused a change because "the crawl is finished", while the others showed it as running (`TestARestartedCoordinatorRefusesNoChangeForAFinishThatIsNotShown`). The API reads the crawl first, and so hid that.

Paging, the operator's list and a restarted leader were right, for pauses too: the queue waits, and moves once the store has the stop
(`TestARestartedCoordinatorsPagesSkipNoCrawlThatIsShownAsRunning`, `TestARestartedLeaderStartsTheNextCrawlOnceAStopIsShown`). Retries, WASAPI and webhooks were only read. They use the shown state, or wait for the witness.

**What is left.** A restarted coordinator errs on the safe side. Until the store catches up, it also counts a crawl that the others show as stopped, if it has missed that crawl's witnessed head.
That can be one that was paused for a full store, or edited while paused, or finished and then sealed on a full store. So it may queue a crawl that another would start.

With or without a restart, a finished crawl that was still shown as running could be deleted, where a running one gets 409. The deletion now waits for the finish to be shown, and gets 409 if the store stalls (`TestACrawlThatIsShownAsRunningCannotBeDeleted`).
It still goes ahead if the store says that it is full (`TestACrawlWhoseFinishAFullStoreLacksCanBeDeleted`), and no fix can change that.
A full store cannot take the finish until it has room, and deleting is how it gets room. So to refuse would leave a store that this crawl has filled full for good, and to show the finish would show what the store lacks.

**Checked independently.** Two of three coordinators went on taking the store for full after the third had found room, so they still deleted such a crawl while the store later hung. They now forget it when anything is witnessed
(`TestAStoreThatWasFullOnceLetsNoRunningCrawlBeDeleted`). In simulated runs with restarts and store faults, no crawl that one coordinator had shown as finished got 409 from another.
A second check found that a refusal which arrived after another coordinator had found room still counted. It is now ignored (`TestARefusalThatComesAfterTheStoreHasRoomLetsNoRunningCrawlBeDeleted`).
A third check read that mend, and found no fault. The test fails without it.

Any other change to such a crawl gets 503 until the store has the finish, although there is a quorum. That breaks the promise that crawls can be stopped while the store is away, which is row 78 of the recorded check, and it showed in seeds 9002 and 9014
(`TestACrawlThatIsShownAsRunningCanBeStoppedWhileTheStoreIsAway`, expected to fail). The crawl fetches nothing meanwhile. Each answer that is left would be wrong. A 409 says that it has finished, which the store lacks and lost disks would undo (`TestAChangeIsNotRefusedForAFinishThatIsNotShown`).
A 200 says that it is suspended or cancelled, and yet it would be shown as finished once the store is back. Only taking the finish back would make that true, and the finish has by then released the holder and begun the last seal.

**An attempt at that was undone.** A suspend or a cancel that had waited for the store in vain took the finish back, on condition that the witness's record was unchanged. It deleted the finish's event and gave a schedule its former base, and the crawl kept its log and its lists of seeds until a finish was shown.
Much of it held. On simulated time, at 66 delays of the store, no coordinator showed a finish that was then cancelled. In 16 runs with a real worker, half of which finished at `max_pages`, the crawl was cancelled, or suspended and resumed; no page was fetched twice, and the archives had the right number.
But it brought two wrong answers in the place of a 503.
- A change that was waiting for the finish to be shown got 409, "the crawl is finished", when another change had just made the crawl suspended. That is easily mended, but not in a coordinator of ffef108, which has the same format and so may run beside a newer one.
- A leader of ffef108 reads events before it waits for the store. With its code for that, the events to be sent to a webhook were `finished` and then `cancelled`. By reading, it would also drop a closed list of seeds that the crawl needs once it is resumed.
  Not to take back a finish that has an event or unread lists mends both, but leaves those crawls with the 503.

Both were shown with that release's logic put into the new one; no two releases were run together. A whole fix needs a higher `wire.Format`, so that the whole cluster stops for the upgrade, and a waiting change that looks at the crawl's state again.

**Its schedule made the next run,** too, so that two runs were shown as running, although they never fetched at once. That run now stays due until the stop is shown, and other schedules go on
(`TestAScheduleWaitsUntilItsLastRunIsShownAsFinished`). It is late by one upload of the witness, or by the rest of an outage of the store.

**Checked independently again,** with four schedules and a queue on 400 seeds of outages, full stores, restarts and old disks. No run was made twice, and every schedule and queued crawl went on once the store was back.
One hole was left, which is older than these mends. An epoch that waited for its first snapshot gave away the places of crawls that had finished before it. If all coordinators restarted again before that snapshot, and on a full store,
those crawls were shown as running again, beside their successors, until the store had room.

**That is mended.** Until its first snapshot, an epoch's record now says up to which revision earlier epochs were witnessed, and a crawl that finished later keeps its place.
The tests are `TestAFinishThatTwoEpochsHaveNotWitnessedKeepsItsPlace` and `TestAFinishKeepsItsPlaceUntilSomeEpochHasWitnessedIt`.
The crawl that waits for that place starts after the first snapshot, and no longer before it. `WitnessRecord` has one more field, and the format's number stays, since a coordinator that ignores it behaves as before.

**A test of this fix failed by chance**, in 16 of 9,000 runs. `TestACrawlThatFinishesBehindAnEpochsFirstSnapshotKeepsItsPlace` waited for three uploads of snapshots, but counted their twins too, so one coordinator's snapshot could already have the finish.
It now waits for all three coordinators, and passed 12,000 runs. Checked independently, it is as strict as it was: with the bug put back, both forms fail 300 times in 300.

### store 2: a backup could miss a file that the store had not witnessed

**How it showed.** The store filled just after a file was sealed. WASAPI left the file out, without an error, for as long as that lasted. It then appeared with its old time, so a client that asks for the files since its last visit never saw it.

**The cause.** A file is dated when the ledger records it, and shown only once the store has witnessed that.

**The fix.** A list that lacks a file which was sealed over 30 s ago gives all other files, and then ends in an error, [as for damage](32-index-at-capture.md#l5-wasapis-lists-silently-left-files-out). Refusing the whole list would stop users from copying their files out of a full store.

**Test.** `TestAListThatLacksAFileWhichTheStoreCannotWitnessEndsInAnError`.

**The cost.** Backups can fail while the store cannot be written.

**Checked independently,** with a client that asks for pages by number, which did not get the error. [It does now](32-index-at-capture.md#l5-wasapis-lists-silently-left-files-out).

### real 2: the operator was told that an instruction had failed, when it was in force

**How it showed.** On busy cores `TestTheOperatorCanGoOnWithoutAMajority` failed with `context deadline exceeded`, while the coordinator's log showed that it had taken the instruction and was convening.

**The cause.** After it has passed on an override or a restore, the command asks the coordinator how it is until it serves. It gave each answer the one second that members give each other, and ended at the first that was late.

**The fix.** Each answer gets the 15 s that the instruction itself gets. `TestAnInstructionOutlastsASlowAnswer` shows it.

**The cost.** If the coordinator freezes meanwhile, the command says so after 15 s, and not after one.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
