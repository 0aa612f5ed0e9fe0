# 171. A lease from the store, and reads that wait

## The problem
Two bugs were filed as impossible to mend. Replaced coordinators went on answering ([111](bugs/111-replaced-coordinators.md)), and reads showed changes that a restore could undo ([133](bugs/133-reads-show-unconfirmed-changes.md)).
Both arguments assumed that the API must give 200 through any outage of the store. No page can be saved in such an outage, so that assumption bought little.

## The lease
A coordinator answers users for two minutes after it last asked the store whether its epoch is open. It asked twice a second already, so the lease costs no request.

The old code took the start of each watch for contact with the store. A restart would then have begun a new lease, and a replaced coordinator under a supervisor could have answered for ever.
To begin without a lease would close the API of a coordinator that restarts ten seconds into an outage. So a coordinator that starts asks the store and its peers at once, and takes what is left of a peer's lease.

A restore onto empty disks waits for the lease and 10 s more. The options for when it waits:

| option | what it costs |
|---|---|
| always, unless the operator says otherwise | 130 s in every disaster, and in every script that restores |
| only while the old addresses do not answer (chosen) | it believes that an address means the same machine as before |
| not if the old addresses refuse connections | a firewall that rejects looks like a stopped machine |

The usual restore reuses the addresses, so most old coordinators are known to be gone, and nothing waits. The calls are repeated during the wait. With only one round of a second, a busy machine would have cost 130 s.

## Reads
A read must wait for the changes that it shows, and for no others. The options:

| option | why not |
|---|---|
| wait for the ledger's last change, as changes do | every poll would wait for every tenant's commits, and fail in any outage |
| remember unconfirmed keys in each coordinator | after a restart it knows of no deletion. It also cannot tell a user's change from a pause for a full store, which must be shown |
| one key for each tenant and kind | a tenant's changes would conflict in the ledger's batches, and one suspended crawl would hold up the status of all others |
| one note for each changed key (chosen) | one more small key in each change, and a write each second that deletes the confirmed notes |

The note is written where every user's transaction already passes, so no route can forget it. A route says what it shows by the folder of its path, and an unknown folder shows everything of its tenant.
A poll costs two looks at its own tenant's notes, of which there are usually none. The notes are not copied to the store, so they cost no request there. No time was measured.

A change waits for as long as a slow store makes progress. Reads first did the same, and a recorded load saw them take over 5 s, so a read now gives up after 4 s.
A note also keeps what an earlier unconfirmed note of its key said, or a new token would hide a change of the limits.

A change of a tenant's limits holds up the reads of that tenant's crawls, since their settings are shown within those limits. A download is checked before it opens, because an open stream cannot be dropped.

## Tests that were replaced
- `TestASetThatHasLostTheStoreAndAllWorkersAnswersNoUserUntilEitherIsBack` became `TestASetAnswersUsersForTwoMinutesWithoutTheStore`. Its twin for public pages in `faulttest` now waits two minutes, and keeps its workers.
- `TestNoReadShowsAChangeThatARestoreUndoes`, an expected failure, became `reads_test.go` in `server`.
- Three tests of `witness` replace a set that nothing can reach. Two now wait for the lease, and one says that the old set has stopped.
- `TestNoChangeIsConfirmedUntilTheStoreHasIt`, and `storeAway` and `storeAndCoordinatorAway` in `lab/e2e` now demand the 503, and find the same answer in its result.
- Row 78 of `lab/promises` accepts that 503 for a status only if it has a result, and a change of that crawl or its tenant was open. Only such a status may wait 4 s, so the clients now wait 5 s for a status instead of 2. The result must show the change.
- `TestADeletedCrawlWithoutFilesOrAReplicaIsNoLongerCharged`, an expected failure, now demands that the crawl is kept, since nothing is erased while the evidence cannot be read.
- The expected failures of 108, 119, 162 and 618 are deleted. They are limits.

An independent check read the replacements in `backup`, `lab/e2e` and `lab/promises`. Each old assertion was one that the lease or the waiting reads replace, and the new ones demand the 503 and the old answer in its result. Row 78 still holds every other status to its old time. The test of a deleted crawl without files asserts a limit, and no longer a fault. The reads that were missed are [1971](bugs/1971-a-401-confirms-a-deletion.md).

A second independent check read `TestNoChangeIsConfirmedUntilTheStoreHasIt`. Its old last read expected 200 for a list with an unconfirmed block, which no read may give now. The new read demands the 503, and the same single block in its result.

`TestAReadWaitsForTheChangesThatItShowsAndForNoOthers` used the list of webhooks as a read that none of its changes delays. That list now waits for changes to crawls ([bug 2080](bugs/2080-webhook-counts-unconfirmed-events.md)), so the test reads the seed lists in its place. This replacement has not had an independent check.
