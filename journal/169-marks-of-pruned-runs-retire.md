# 169. The marks of pruned runs retire

## The problem
A deleted crawl that is kept has a mark in the ledger, which counts 128 bytes against its tenant's 256 MiB. Since [`keep_days` takes only copies](168-keep-days-takes-only-copies.md), nearly every run of a watch keeps its front page for as long as its collection exists. 200 outlets at 96 runs a day reach two million marks in 110 days, and their tenant then gets 429 for every new crawl (bug 173).

## Options
| | why not |
|---|---|
| Stop counting the marks | Every coordinator's memory, and etcd, would still grow without a bound |
| One watermark for each schedule | An id does not name its schedule, and a mark also has the run's size and whether it was signed in |
| Keep every mark only in the catalog | Most decisions about a fresh deletion need it within a transaction, and a full store could delete nothing |
| **Retire a mark once only a deletion can change it** | Chosen |

## The design
A mark retires as a record does, after `--keep-ended` or when there are over 2,000. One change of the catalog writes up to 256 marks into their entries and records, and its transaction deletes their keys. The record has a copy so that a lost index can be made again. The marks of earlier formats need no other migration.

About forty places ask the ledger whether a crawl is kept. For most, a settled run gives the same answer as any retired crawl in its collection. The others have read the record anyway, and now look at `Crawl.Kept`. The change also counts as a relabelling, so a transaction that has read the run earlier reads it again.

A mark returns to the ledger when its run or collection is deleted. That writes nothing to the store, so it works when the store is full. The rows `k/COLLECTION/ID` find a collection's marks.

## Wrong guesses
- The first version left it to the leader to return a deleted collection's marks. An existing test wants the files gone from the tenant's WASAPI list by the time of the answer. So the call now returns up to 4,096 itself, for up to a second. The files of a larger collection stay in that list until the leader reaches them, at 128 runs a second or less.
- The mark is the only place that says that a hidden run was signed in. Without its copy in the record, a collection's index that is made again would publish the run.

## Not done
A run in a chain, or one that keeps only originals, must be examined again when a later run goes, so its mark stays. Nothing was run with millions of marks.

## Tests that were replaced
`TestRunsThatKeepDaysHasKeptLeaveTheirTenantRoomForNewCrawls` put 2.1 million marks straight into the ledger's index, and was expected to fail. `TestRunsThatKeepDaysHasKeptTakeNoRoomInTheLedger` wants no key at all for a pruned run.

An independent check agrees with that replacement. The old test only counted bytes for marks, and a run that has no key takes none.
