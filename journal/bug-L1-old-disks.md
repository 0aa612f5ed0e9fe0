# L1: most coordinators returned on old disks, and saved pages were destroyed

**How it showed.** The ledger went on from the old disks without a warning. Counts fell, and the collector deleted pages that only the lost writes had named.

**Cause.** Raft cannot tell that a majority has forgotten.

**Fix.** It was mended by the witness (`internal/ledger/witness`), which keeps a copy of the ledger in the store. Nothing is shown or deleted before the copy has it, and coordinators that convene catch up from it.

**Tests.** `TestOldAndEmptyDisksCatchUpAndFenceTheHolder` and `TestNoCountFallsUnderSeededFaults`. One of the planted bugs of `internal/faulttest` takes the comparison with the store out.

**Cost.** Counts trail by about 100 ms, and coordinators that have lost their quorum to restarts serve only once the store answers.

**Checked independently.** Old and empty disks are among the seeded faults of `internal/faulttest`. What the witness cannot cover has tests that are expected to fail, in `witness/limits_test.go`.

## What no fix can mend
While the store is away, crawls must still start and stop, and an answer waits for it for at most a second. Both open cases follow from that promise.

**A change that is accepted during an outage** can only be on the coordinators' disks. If those are lost before the store is back, no copy is left. The one way out is to refuse the change, which the promise forbids.

**A crawl starts before the store has it.** A store that takes five seconds cannot be told from one that is away until those have passed, and a start is due within two. So some crawls must start unwitnessed.
To hold each start back for up to a second would close the gap only while the store is quick, when it lasts for one upload and the `POST` has not been answered. Every start would pay that upload.
Nothing of such a crawl has been shown as saved, so its pages are uncommitted work, which may be fetched again. To make it again under the same id, that id would have to follow from the request alone, but ids begin with the time at which they were made, and lists rest on that order.

A set of coordinators that another has replaced is in [ledger 9](bug-ledger-9-an-idle-set-served-on.md).

## Late uploads and a full store
A full store can record only deletions, and an upload that was on its way can undo one. An independent check found three cases. Each needs a store that takes an upload at about the time when it refuses a convening's.

### A spare that landed late had a token issued twice
A spare landed after it had been used. Old disks that then convened on the full store used its number again, and so its tokens.

**Fix.** Each try at a spare has a new name. A second marker, its offer, follows only if that name was uploaded once and answered. The S3 client may send several uploads for one call, so it now counts them.
A spare without an offer is ignored, and an offer without its spare says for good that the number is used. Only the six highest numbers on offer are taken, since they follow every claim. See `witness/spares.go`.

**Test.** `TestASpareThatLandsLateIssuesNoTokenTwice` lands uploads that failed, and uploads that a hedge overtook. At first it stored again spares whose only upload had been answered, which no store does, but a proxy may: see [what is left](#what-is-left).
No design survives a store that can undo every deletion: with the same old disks, the second convening then sees exactly what the first saw.

**Cost.** A convening stores 12 markers for its spares where it stored 6, and up to 36 stay where 6 did. They go side by side, so it waits for two uploads in a row and not for six. A spare whose upload was hedged is stored anew.
To keep the store's copy as small as before, an epoch's `closed` marker is kept for 40 convenings and not for 100. Its claim is deleted long before, which closes it too.

### A claim that landed late made a count fall
A claim landed after a second set had deleted it. The first set went on, and the second dropped what that had shown since. The repeats of [ledger 12](bug-ledger-12-convening-started-over.md) made it likelier.

**Fix.** A recorder now also checks its guard, which is a spare on offer for the next number. Every later epoch on a full store deletes that, and no upload can bring it back, however often a claim is repeated.
The later epoch lists the store once more after the deletion. If the store has gained an object, it starts over.
A coordinator also checks its quorum just before it sends a claim, so its set's next epoch finds the offers and takes a higher number.

**Tests.** `TestAClaimThatLandsLateDoesNotReopenAReplacedSet`, `TestASecondSetTakesOverWhatTheFirstShowedUnderALateClaim`, and `TestGoodDisksKeepTheirChangesIfAnObjectLandsWhileTheyConvene` for the other side.
Good disks now also keep their changes if an epoch without a snapshot lies between the late object's and a full store's (`TestChangesOnAFullStoreOutlastALateObjectFromBeforeAnEpochWithoutASnapshot`).

**Cost.** Each check reads three markers where it read two, and a coordinator's first check lists the ledger's objects.
If the guard is removed by hand, the coordinators stop until they are restarted, as they do without their claim.

### A first snapshot that landed late stopped the only set
An epoch's first snapshot landed after the next epoch had opened. That one took it for the work of a second set, and its coordinators stopped until they were restarted.

**Fix.** The guard closes every lower epoch, whether it has been claimed or not. So their late objects were never witnessed, and are ignored. An unclaimed epoch yields only to one with at least its own number, and does so before it closes anything.

**Tests.** `TestAnEpochsFirstSnapshotThatLandsLateStopsNoCoordinator` and `TestOfTwoSetsThatConvenedOnAFullStoreTheLaterGoesOn`.

### Checked independently: two faults of these fixes
**A slow store kept coordinators from convening.** The S3 client hedges after a second, so on a slow store it hedged nearly every spare, which was then stored anew.
Only the end of its budget for hedges broke that loop. With uploads of 2.5 s or 5 s, some runs did not serve within five minutes and left over 700 spares. Before these fixes they had served after 20 s or 40 s.
Each try at a spare now waits longer before it is hedged, by as long as all tries before it took. The same runs serve after 13 s or 25 s (`TestASlowStoreDoesNotHaveEverySpareHedged`).
With the real client on simulated time, a gateway that hangs or is dead, and a third of all answers lost, cost no more than before. If every request takes 5 s, coordinators do not convene, and did not before: an upload and its proof pass the witness's timeout.

**A listing that missed a new spare stopped the only set.** A store may read its index in parts, and so list an offer but not the spare that was stored just before it. That looked like a successor.
With a simulated store of two parts, a coordinator stopped in 32 of 665 runs of restarts and slow calls. A listing that shows a successor is now made again, and only offers that both have count (`TestAListingThatMissesANewSpareStopsNoCoordinator`). It was not seen on a real store.

A second independent check read both repairs, and made 1,200 simulated runs with listings in three parts, slow and lost calls, a full store, old disks and second sets. No token was issued twice and no count fell. A coordinator stopped wrongly in one run, for the last reason under [what is left](#what-is-left), and in 37 of 600 runs without the second listing.

**The replaced test** fails if a hedged spare is offered, and if tries share a name. Its first form asked for more, so it stays as an open case below.
To keep `closed` markers for 40 convenings is safe, since the claim and the guard are gone long before. With 100, the store's copy passes the bound that its test sets.

### A slow coordinator stopped both sets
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

### A lost spare stopped a coordinator that restarted
A spare that the store had lost looked used, so a coordinator that restarted took itself for replaced. The offers above had brought that.

**Fix.** Once an epoch has been witnessed, one of its coordinators has had a guard while there was no successor. Every successor on a full store deletes that guard, and leaves its offer.
So a coordinator of such an epoch now judges by the spares of the next number alone, as those that did not restart always have. It costs nothing.

**Tests.** `TestALostSpareStopsNoCoordinator`, and `TestARestartedCoordinatorOfAReplacedSetTakesNoNewGuard` for the other side.

### A late object cost good disks their changes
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

### A full store showed the count of a late object, which then fell
A ledger was restored, and its epoch claimed. Before its first snapshot, an object of the closed epoch landed, which the ledger rightly ignored. The coordinators then convened on a full store, and showed counts as the store had them: 4 pages, and 3 once there was room.

**Fix.** A head does not take along a stored head that is ahead of it, and is shown with its own counts. It costs nothing.

**Test.** `TestAFullStoreShowsNoCountOfAnObjectThatARestoreCameTooSoonFor`.

### These four fixes were checked independently
Simulated runs mixed restarts on good, old and empty disks with lost ledger writes, late uploads, and stores that were full, nearly full, slow or flaky. They found the one regression above.

| | before the four | now |
|---|---|---|
| two sets convened together, and both stopped or neither served | 50 of 100 | 0 of 600 |
| good disks lost a crawl that they had accepted | 23 of 400 | 2 of 800 |
| mean time to convene, with a quick store and with calls of up to 800 ms | 38 ms, 3.3 s | 39 ms, 3.3 s |
| the same with calls to the ledger of up to a second | 5.5 s | 6.0 s |

On good disks no count fell. On old and empty disks one fell in 4 of about 3,500 runs. The two that we traced were the case below in which restored disks return; the other two did not show again in over 100 repeats each, so they could not be traced. The next section has the likely cause.
No token fell, no coordinator of an only set stopped, and no record passed 1,000 bytes. In 400 runs that mixed the former witness with the new one, before the regression was mended, no count fell either.

### Why counts still fell in simulated runs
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

### A late object that only other disks had shown was lost
An object landed after a restore had claimed its epoch, and before its first snapshot. Other disks then convened on a full store, restored that object, and showed 4 pages. When the first disks returned, they showed 3.

**Fix.** Every epoch's record now keeps a former record until its first snapshot. After a restore, that stands for the last object that was restored.
A claimed epoch still ignores late objects, unless the store shows that a later spare has been used. Only other disks can have done that, and they may have shown such an object, so the ledger is then judged by its former record. See `comparable` in `witness/open.go`.
An opening that was cut short may have left its own spare to other disks, so that spare counts as a later one. Without this rule, the count of `TestALateObjectThatOtherDisksHaveShownOutlastsALedgerWhoseOpeningWasCutShort` fell again.

**Tests.** `TestALateObjectThatOtherDisksHaveShownOutlastsTheReturnOfARestoredLedger`, and `TestARestoredLedgerKeepsItsChangesIfNoOtherDisksHaveShownMore` for the other side.

**Cost.** Disks that return in that case lose the changes that the store never had, as they would if the other disks had stored anything. The record has no new field.

### A late object hid the counts of a crawl that it retired
A ledger rightly ignored a late object, in which a finished crawl had retired. On a full store it then showed that crawl as the store had it, which was as running and with no pages.

**Fix.** What a full store shows is read without the last objects that the ledger lacks, by its former record. See `loadIncluded`. It can cost such a convening one more read for each late object.
At first a crawl that was missing from the ledger counted as such a lack. If good disks had deleted and forgotten it on the full store, they then left out an object that they had shown, and another crawl's count fell from 4 to 3 (`TestACrawlThatIsForgottenOnAFullStoreLetsNoOtherCountFall`).

**Test.** `TestAFullStoreShowsTheCountsOfACrawlThatAnIgnoredObjectRemoves`.

### A late object cost a ledger that was restored from a full store its changes
If an object that such a ledger lacked landed late, and the coordinators convened again before there was room, they restored it again, and lost what they had accepted in between.
A first attempt ignored every late object of a lower epoch. A count then fell from 4 to 3, since a full store showed it as that object had it, and other disks might have shown it too. The last two fixes deal with both.

**Fix.** An epoch that has been opened on a full store now ignores late objects just as a claimed one does. It costs nothing.

**Tests.** `TestChangesAfterARestoreOnAFullStoreOutlastALateObjectAndAnotherRestart` and `TestGoodDisksIgnoreAFirstSnapshotOfOthersThatLandsLate`.
`TestALedgerThatLacksALateObjectShowsNoCountThatFalls` wanted 3, 4 and 4 pages, which was the restore that lost the changes. It now wants 3 each time.

### Checked independently: the last three fixes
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

### A second check of the last three fixes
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

### Checked independently: these four mends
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

### Good disks on a full store showed the count of a first snapshot that had landed late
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

### What is left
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
