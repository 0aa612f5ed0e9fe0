# 163. A stored backlog

## The problem
A watch skips the pages that its collection has, so it never finds again what they link to. [150](150-when-a-page-is-done.md) had each run work out its backlog from the pages and indexes of up to 128 earlier runs. Those rules had to foresee every way to a URL, and independent checks found six that they missed.

| fault | at 76ead242 | now |
|---|---|---|
| a script writes the front page's links, and a run is cut | 14 of 22 articles never fetched | 0 |
| a plain crawl fetches what a signed-in watch has left, or the reverse | 15 of 22 never fetched | 0 |
| a picture and a page fail in a retry, or in a crawl from another seed | both never fetched | 0 |
| a run with a failure is pruned ([263](bugs/263-pruned-failures-not-tried.md)) | never tried again | tried |
| bad links lie at the head of the backlog ([256](bugs/256-backlog-weighs-on-a-run.md), [268](bugs/268-redirects-hold-up-a-backlog.md)) | the rest waits for a dozen runs or more | they go to the end |
| the backlog is large ([256](bugs/256-backlog-weighs-on-a-run.md)) | news waits for half of `max_seconds` | news goes first |

## Options
Only the chosen one was built, apart from a model that kept its list in memory.

| option | verdict |
|---|---|
| mend each case | Two of the six take a line each. The others need what no page shows: a script's links, and the failures of crawls without the seed |
| the holder writes a list in its last commit | A cancel fences the holder at once, and a holder may be dead by then. That is why 150 turned the idea down |
| each run copies the list into its own log, and hands it on | Deleting the last run would delete the list. Two watches in one collection would each hand on a stale copy |
| each crawl leaves an object, and readers merge them | Reads grow with the runs, so something must merge anyway |
| **the leader merges each ended crawl into the collection's list** | **Chosen.** A committed frontier can be read without a holder, as the preview of an exclusion already did |

## The design
- **Writing.** The ledger keeps an ended crawl's log until the backlog has it, even if the crawl is deleted. The leader reads the pending URLs from that log, and the failures from the index. One transaction replaces the list in the collection's record and marks the crawl's head. So a restored ledger has lists and marks that agree. Old lists are deleted like merged tables: after the readers' grace, and once no restore can bring them back.
- **Links that leave no trace.** A link that a host's limit drops is in neither the frontier nor the index, so the log now notes it.
- **Reading.** A run reads the list and takes nothing out of it. So no step of a run has to be committed for the list's sake, and a lost holder or a cancel loses nothing. An entry leaves only when an ended crawl's index shows it saved.
- **One fallback for four cases.** A crawl is *unlisted* if its head lacks the list's mark. That is so of crawls from earlier formats, of crawls that were moved into the collection, of all crawls once the list is lost (the mark has the time of the loss), and of a crawl that the leader has given up, as in a full store. The next run with the same seed searches such a crawl's pages, as every run used to. What it finds is committed with its seed and goes into the list, so the search is made once.

We kept two things of the old way, for the last eight runs only: the feeds of skipped pages, and pages whose scripts have not been run. Neither is an unsaved URL.

## Costs
- The leader reads each ended crawl's whole index, and rewrites the whole list when a crawl changes it. A tenant has one turn at a time for that, and another for crawls of over 200,000 URLs. A collection's watches share one list, and each run reads all of it in every round. [Below](#beside-a-full-list) are figures.
- A list is bounded at 250,000 URLs. The old way had no bound on links, but one of 50,000 pages.
- The list is not copied to the replica. If it is lost, the search finds all but the links that scripts wrote and the failures of pruned runs and retries.
- A crawl that is deleted in the moment after its end is erased a few seconds later than before.

## Wrong guesses
- We let any crawl's capture take an embed off the list. The model test of collections then lost a picture: a retry had saved it, and was deleted. Only a watch's capture is kept for the earlier page, so only that counts now.
- The search first trusted the latest run of an earlier format to name all the cut runs before it. A test of the upgrade then lacked 218 of 960 URLs. Several of its runs shared a second, and the index orders captures only by seconds, so "the latest" probably was not. Runs are now sorted by their exact times, and the search goes back until it meets a run that was not cut. We made both changes at once.
- A run first took up only what lay in the scope that it had in memory, or what the same seeds had left. A watch with a seed list has neither once its list is edited, and would have lost its whole backlog. For such a watch, the origins at which it has saved a seed now stand for the scope.
- The model asked twelve more times for a temporary redirect to a download. That would save a large file again each time if its address is signed. A redirect whose target the crawl has saved as a file now counts as done, as it did before.

## What an independent check found
Each of these was right at 76ead242, where every run searched its earlier runs again, and wrong with the first stored list. None warned.

| what the user does | URLs lost | bug |
|---|---|---|
| deletes a run that has saved part of the backlog | 18 of 60 | [1890](bugs/1890-backlog-trusts-a-run-that-left.md) |
| moves all runs to another collection while one is running | 393 of 400 | 1890 |
| has a second watch of one section, in the same collection | 16 of 60 | [1891](bugs/1891-narrower-watch-empties-a-backlog.md) |
| raises `max_depth` after a cut run | 4 of 60 | 1891 |
| adds a seed in front of one whose site sets a cookie | 13 of 20 got 403 | [1892](bugs/1892-backlog-under-another-seed.md) |

An entry's leaving the list is a claim that the collection has the page. We could keep saved entries with their crawl's id and revive them at a deletion, but the list would then grow with the archive. So a deletion or a move *doubts* the list instead. That changes its mark, which brings in the search that a lost list already had. A run after a deletion took 3.1 s instead of 0.3 s, with 100 cut runs before it. Pruning doubts nothing.

At first, only a crawl that had saved a listed URL caused doubt when it left. Five of 199 random histories with deletions and moves then lacked a page, and 76ead242 got three of those right. A run had skipped the page for the sake of a crawl that left later, so the page had never been listed. Now every crawl but an import causes doubt.

A crawl that overflows the list could have been searched in the same way. A watch with a sitemap of 300,000 URLs overflows in every run, though, and would search 128 runs each time. A full list drops the links of sitemaps first instead.

### Beside a full list
One cut crawl filled a collection's list with 250,000 URLs. Six small watches then ran in that collection every three seconds, and one in another tenant's. Each figure is from one run of 30 s on three busy cores.

| | empty list | full list | after the change below |
|---|---|---|---|
| a run in the same collection, median | 0.3 s | 4.4 s | 1.7 s |
| the other tenant's run, median and worst | 0.29 s, 0.33 s | 0.30 s, 0.59 s | 0.30 s, 0.58 s |
| the coordinator's CPU | 3 s | 20 s | 14 s |
| the coordinator's peak memory | 104 MiB | 757 MiB | 671 MiB |

The leader now hashes each entry once, and neither trims nor encodes a list that a run has not changed. It still decodes the whole list for each turn, and up to six turns run at once.

## Tests that were replaced
Five tests that were expected to fail are now plain ones: three of 256, and one each of 263 and 268. No other test changed. An independent check compared them with the old ones: each only lost its expected failure. It also found that `awaitEmpty` in `internal/faulttest` read a field that `GET /v1/me` does not have, and made it read `use.bytes`.

    FAIRSHARE_TEST_LONG=1 go test ./internal/faulttest -run 'Backlog|Watch|Rarely'
    FAIRSHARE_TEST_LONG=1 FAIRSHARE_TEST_OLD=... go test ./lab/e2e -run WatchOfFormat11
