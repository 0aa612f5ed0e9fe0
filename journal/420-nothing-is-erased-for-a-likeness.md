# 420. Nothing is erased because another capture resembles it

## The problem
`keep_days` erased a capture from a collection if a later run had "the same" one. Three rounds of fixes each added conditions, and independent checks then found six more ways to lose a capture ([4201](bugs/4201-keep-days-destroys-captures.md)). No condition can be complete, since a block or a release may come after the erasure.

The same checks measured what it bought, at a made-up newspaper:

| schedule | runs | archive | freed |
|---|---|---|---|
| a watch | 97 | 20 MB | under 1% |
| the whole site, with `dedup` | 13 | 19 MB | nothing |
| the same, without | 13 | 144 MB | 0.01% |
| one unchanged page, with `dedup` | 97 | 0.2 MB | 93%, or 2 KB a run |
| unchanged articles, without | 13 | 82 MB | 92% |

Only the last row matters, and `dedup` would not have stored those copies.

## The options
| option | verdict |
|---|---|
| A seventh condition | No, for the reason above |
| Let `CanSpare` always say no | It was the first commit, and passed every script. But each run is still read whole and listed anew, and a run in a chain never leaves the ledger |
| Leave runs listed | Users set `keep_days` to shorten the lists too |
| Make "pruned" a label of a live crawl | Moving and erasing would need no code. But thinned runs need their marks anyway, so there would be two kinds of pruned run |
| **A mark that is settled from the start** | Chosen. The run is never examined, and counts for others as a live crawl does. Its mark retires to the catalog as before |

A thinned run in a chain cannot count as live, since its entries no longer say what later runs need of earlier ones. It is still examined, and the answer is always "whole".

## What follows from it
- A run that has left its collection must be spared, or a move would hand it to `keep_days`. Its labels no longer name the collection, so the record has `has_moved`. A run that an earlier format moved out lacks that, so any run is also spared while its schedule names a collection ([5181](bugs/5181-keep-days-deletes-a-run-that-was-moved-out.md)).
- Deleting a collection depends on a key that each pruning and each move of a pruned run touches. So no run can arrive between the count and the deletion.
- The runs of a deleted collection may be 100,000, and matching each with all the others is quadratic. So the examiner first asks whether any import refers to the run, and only such a run is matched.

## Wrong guesses
- Ignoring pruned runs in the starting point of the list of changes would announce the old pages of thinned runs. So `Member.whole` tells the two kinds apart.
- A coordinator forgot its cached record of a run when the run was thinned. Without thinning, a run whose mark had retired was shown again. It now forgets the record when the mark leaves the ledger.
- Keeping the original was not enough for an import's revisit. Replay chose a listed copy first, and answered 451 if that copy was blocked.

## Costs
- A schedule without `dedup` keeps every copy. So does one whose `keep_days` is shorter than the time between its runs, since a run takes no original from a pruned one.
- A deleted crawl that has the URL and content of an import's revisit stays whole, even if it is a duplicate.

## Tests that were replaced
Each asserted that pruning or deleting erases a copy. `pruneRuns`, which most of them use, now also checks that the collection lists the same captures afterwards, and that each run has its own files. All are in `internal/faulttest` unless it says otherwise.

| test | now |
|---|---|
| `TestKeepDaysTakesRepeatsButNoEditionOfAFrontPage` | `TestKeepDaysTakesNeitherARepeatNorAnEditionOfAFrontPage` |
| `TestKeepDaysTakesARedirectOnlyBetweenTwoToTheSamePlace` | `TestKeepDaysTakesNoRedirect` |
| `TestKeepDaysTakesAPageWithAnErrorsStatusOnlyIfItIsRepeated` | `TestKeepDaysTakesNoPageWithAnErrorsStatus` |
| `TestKeepDaysLeavesEveryBodyThatNoLaterRunRepeats` | `TestKeepDaysLeavesEveryBody` |
| `TestKeepDaysTakesRepeatsAlthoughItIsShorterThanTheTimeBetweenRuns` | `TestKeepDaysTakesNoRepeatIfItIsShorterThanTheTimeBetweenRuns` |
| `TestKeepDaysTakesTheCopiesOfAnEditionThatScriptsBuilt` | `TestKeepDaysLeavesTheCopiesOfAnEditionThatScriptsBuilt` |
| `TestASearchHasTheDatesOfJustTheCapturesThatKeepDaysHasLeft` | `TestASearchHasTheDatesOfAllCapturesOfPrunedRuns` |
| `TestACrawlLendsNoOriginalThatAnotherInTheCollectionHas` | `TestADeletedCrawlKeepsAnOriginalAlthoughAnotherHasACopy` |
| `TestAThinnedFileHasTheRequestOfAPOST` | the same, with a deleted crawl's embeds, and `TestAPrunedRunsFileHasTheRequestOfAPOST` |
| `TestAPrunedRunIsErasedOnlyOnceASnapshotHasTheRunThatRepeatsIt` | `TestARunThatKeepDaysDeletesIsErasedOnlyOnceASnapshotHasThat`, outside a collection |
| `TestAFullStoreErasesNoPrunedRunThatARestoreCouldBringBack`, `TestARepeatedImportPassesOverWhatKeepDaysHasCutFromAFileThatItHas` | the same, outside a collection |
| `TestAListingThatIsPutBackIsUsedAgain` | the same, in `archive/export`. `TestADeletedCrawlsEmbedsReplayWhileItsListingIsLost` has the cluster's side |
| `TestKeepDaysLeavesTheEditionsThatDifferOnlyInAScriptsPicture`, `TestKeepDaysTakesNoPublicCaptureInFavourOfABlockedOne`, `TestALinkToAPrunedCaptureShowsTheSameVersion`, `TestKeepDaysMakesNoChangeAndLosesNone`, `TestWhatScriptsBuiltStaysWithAPageThatKeepDaysHasLeft`, `TestOutletsAreWatchedThroughCrashesAndEachArticleIsSavedOnceAndWhole` | they count all captures, and not the survivors |
| `TestKeepDaysKeepsAnArticleThatWasFirstFoundAsAnEmbed`, `TestKeepDaysKeepsTheEmbedThatALaterRunFetchedForAnArticle` | they wait for the list of pruned runs, and not for a capture to go |
| `TestABackupGetsWhatKeepDaysHasLeftAndNoRecordTwice` | it no longer waits for thinning |
| `TestAnImportedRevisitKeepsItsOriginalAndNothingElseOfThatImportIsShown` | the twin is held, and goes with the revisit |
| `TestMendingAnImportNeitherDoublesNorBlamesOneThatOnlyReliesOnIt` | the damaged import is held until it is discarded |
| `TestRunsThatKeepDaysHasKeptTakeNoRoomInTheLedger` | `DELETE` of a pruned run no longer gets 404 |
| `TestKeepDaysNeedNotRecogniseABadPage` | it follows exact links. The 404 after a challenge now stays, and replay prefers it, as it does without pruning |

Tests that delete a collection with pruned runs now say `erase_pruned`, also `TestTheMarksOfRunsThatFormat11HasPrunedRetire` in `lab/e2e`.
