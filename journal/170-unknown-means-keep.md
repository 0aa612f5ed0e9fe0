# 170. Unknown means keep

## The problem
Three bugs had one cause: the cluster acted as if evidence that it could not read said "no".

| bug | what was unknown | what happened |
|---|---|---|
| 220 | whether a damaged import has revisits of a deleted crawl | the crawl was erased |
| 179 | whether a crawl that a restore brought back still has its files | a run with `only_new` skipped its pages |
| 374 | whether format 8 had pruned a run, or a user had deleted it | no backup got its originals |

## The rule
Nothing is erased or relied on while the evidence cannot be read.

**Deleting.** Damage leaves a crawl unmatched, and an unmatched crawl stays whole. The function that passed over damage now does so only under `--discard`. Sound imports get their originals meanwhile. A damaged crawl in a collection without revisits goes at once, since nothing about it is unknown. The price is room that stays charged, so the crawl's status and the tenant's use give the reason.

`--discard` does not take what a readable import needs. A damaged *import* that is deleted is still taken to have every missing original, even with `--discard`. Deleting an import whose record is lost always needs that flag, so it cannot also mean that the user can spare other imports' pages.

**Restoring.** Each restore begins an epoch of the ledger. One key names the epoch whose notes under `erasing/` the leader has read, and the collections whose returned crawls are still being verified. A worker's lookup of a collection waits for both.

| option | why not |
|---|---|
| Wait in each new term | Every change of leader would stall watches, although only a restore can bring a crawl back |
| One flag for the cluster | The check of one tenant's large crawl would stall all others |
| Call every returned crawl damaged at once | Its files may not have been erased yet, and the alert would be false |

A full store takes no note, so a crawl that is deleted there and comes back is found only by the next round of checks.

**Backups.** A hidden entry of the catalog keeps its files, with rows in the operator's list only. Entries that earlier formats have hidden get their files back in the background, and until then each list reads their records.

## Tests that were replaced
- The model of WASAPI's list in `internal/coordinator/upkeep` wanted no file of a deleted crawl. It now wants those that are kept in the operator's list, and none in a tenant's.
- `TestADeletedCrawlThatComesBackWithoutItsFilesWarnsAndIsNotReliedOn` wanted the warning at once, and was expected to fail. It now starts a run at once, and wants all its pages.
- The last step of `TestWASAPIListsARunThatFormat8HasPruned` wanted a name that format 8 has erased. It was expected to fail, and is now a limit.

An independent check agrees with all three. The first two demand more than before, and the step that went asserted nothing unless `FAIRSHARE_KNOWN_BUGS` was set.
