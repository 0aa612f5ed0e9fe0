# 135. Leads on format 9

These were seen once, or only read, by independent checks. Those in this table are still open.

| the lead | the evidence |
|---|---|
| planted bugs | At c80f78e, 30 of the 40 that were tried were caught, with eight seeds and seven minutes each on starved cores. Eight ran out of time. The runs of "a file's first extents are taken for orphans" and "a deleted crawl keeps no original" ended early without a breach, for no known cause |
| Just after a restore, a holder asks hosts at which its borrower has a request open | Twice in one run, on overloaded cores |
| A crawl near `max_frontier` is slow | One run: 483 pages in 126 s on 120 workers, while its neighbours saved thousands. By reading, that is the price of the limit: close to it, `frontierRoom` lends one page at a time, and waits until its links are counted |
| A crawl with `max_frontier` had not finished 228 s after faults, and a finished one's `/cdxj` had a line without a URL | One run, and perhaps the check's own fault |
| `texts` in `renderer/session.go` takes a failed read for a secret | By reading |
| On pages in UTF-8 that do not say so, scripts' links are asked for only in windows-1252 | One run. A browser does the same |
| A disk or a folder store that hangs for ever, a trial restore with the real `--replica`, a `--ledger-store` that is lost while in use, and summer time | Not run |

That a retry waits while the store denies it a read is no fault. `archive.Earlier.Has` waits as in any outage of the store, and goes on when the read is allowed. Without the answer it would fetch its whole crawl again. Damage and deletion do end the wait.

## Repairs
These have been followed up, each in one run.

| the lead | what it was |
|---|---|
| After an import's lost lender was discarded, no revisit replayed | They cannot until the lender's record is put back, and then do ([381](bugs/381-lost-import-lends-nothing.md)). Meanwhile they now answer 503 and not 404 ([289](bugs/289-lookup-passes-over-lost-record.md)) |
| `crawls_damaged` was 1 for 40 s after a damaged lender was uploaded again | No fault. Loans are looked at once a minute, and it was 0 after 100 s |
| A restore on MinIO did not name a spoiled pair | It did not repeat with a pair that ends after the last snapshot. The script could choose one that ends with it, which no restore reads |
| Unexamined differences after an upgrade and a repair from the replica | 14 captures that `keep_days` had unlisted were listed while their runs' listings were lost, and were gone again within 150 s. Nothing was missing |
| `mends.go` and `unnoted.go` pass over damage | [176](bugs/176-damaged-sheet-lends-too-little.md) |

## Limits, seeds and proxies
These have been followed up.

| the lead | what came of it |
|---|---|
| Raising `max_pages` just as it is reached leaves pages `not_rendered` | Bug [665](bugs/665-raised-limit-loses-renders.md) |
| Under a small `max_pages`, a crawl stands still until its seed list is read | Bug [666](bugs/666-small-crawl-waits-for-its-list.md) |
| If only a worker's `frontier` folder cannot be written, its crawls stand still | Bug [668](bugs/668-frontier-folder-takes-nothing.md) |
| A new holder may drop the warning `not_rendered` | Bug [669](bugs/669-new-holder-forgets-passed-pages.md) |
| Lowering and lifting `max_pages` saves a page behind a check of cookies as its redirect | Not reproduced, in the 60 seeds that `TestALimitThatIsLiftedLeavesNoTraceOnPagesBehindChecks` has for it, nor in one more run of the check that had shown it |
| A change that takes a finish back doubles `crawl_limit_reached` | Not so, by reading. That count is part of the conclusion, which replaces and does not add |
| An added seed that an exclusion covers fails without a warning | So it does, like any queued URL that is excluded, and `skips` counts it. Added again once the exclusion was lifted, it was saved, and so was its link |
| Behind a proxy that passes no half-close on, pages of equal size are slow | The fix of [510](bugs/510-answers-of-others.md) sends a proxy no half-close |

## The store and the replica
These have been followed up.

| the lead | what came of it |
|---|---|
| On a slow store, a coordinator that leads to a copy is never outvoted | Bug [150](bugs/150-copy-on-slow-store.md) |
| Lost records leave `crawls_damaged` at 0 | Bug [371](bugs/371-lost-records-raise-no-alert.md) |
| A download whose base is lost fails slowly | Bug [372](bugs/372-lost-originals-fail-slowly.md) |
| A hanging replica stalls `verify` | Bug [370](bugs/370-hanging-replica-stalls-verify.md) |
| A seed list's upload to a slow store took 93 s | Not reproduced. With three coordinators, 200,000 seeds were confirmed in 6.7 s at 0.5 s for each request. At 2 s they got a 503 after 21 s, as a list of three did after 4 s |
| A leader that is cut from the replica copies nothing | True, by reading. It is a replica that is away: the lag and its alert show it, and the guide names the leader's route. To hand the lead over would let a replica disturb every crawl |
| Unsealed extents count twice against the capacity | True of a folder's estimate, by reading, and not of `--store-capacity`. The estimate keeps room to copy all unsealed records, although extents stay where they are. That is slack: it pauses the largest tenant a little before a disk is 90% full |
| With 1,000 sites, the jar for inner pages' cookies overflows | Bug [412](bugs/412-inner-jar-overflows.md) |
| A form whose action is `javascript:` no longer runs | Bug [865](bugs/865-form-that-runs-a-script.md) |
| A script's redirect after five seconds makes another site a seed | Bug [450](bugs/450-late-script-makes-a-seed.md) |
| Siblings and unusual sign-on services lack the session | True, and meant: no redirect adds a host to those that get the session, and a sibling's own cookie opens no document. Each case warns, and a seed at that host mends it |
| A retry does not try the old cookie if a stranger gets 404 | Bug [413](bugs/413-retry-takes-strangers-404.md) |

## Collections and pruning
These have been followed up too.

| the lead | what came of it |
|---|---|
| After faults, `keep_days` thinned no repeat | Bug [287](bugs/287-short-keep-days-thins-nothing.md), which needs no fault |
| A feed that listed only one PDF was not read again | Bug [262](bugs/262-feed-with-one-document.md) |
| A `keep_days` below a schedule's interval ends the retrying of failures | Bug [263](bugs/263-pruned-failures-not-tried.md) |
| A damaged lender was not thinned, and nothing warned | Bug [376](bugs/376-damage-to-a-loan-is-silent.md) |
| The upgrade unlists segments of DASH films | Bug [288](bugs/288-upgrade-unlists-segments.md) |
| An upload slips into a full bucket's reserve | Bug [380](bugs/380-upload-slips-into-the-reserve.md) |
| `download --skip-damaged` overwrites a whole file | Bug [916](bugs/916-salvage-replaces-whole-file.md) |
| One of our links under an unrelated host, whose page lacks its `http://`, is taken for a site's URL | Bug [218](bugs/218-block-of-a-shortened-link.md) |
| An import misses a file that is thinned between the list and its download | True, as for any file that its source removes. The import names it as missing, and the next one of that list fetches the thinned file: see `TestAFileThatIsThinnedAfterItWasListedIsMissedAloudAndComesWithTheNextImport` |
| A released run lacks the embeds that it borrows from a withheld one | True, by reading, and as the manual says: each run needs its own release. Those embeds may have been fetched with another person's session. The lender can be released even after its deletion |

## Shares and the recorded check
These have been followed up as well.

| the lead | what came of it |
|---|---|
| A slow page is not saved beside requests that hang | Bug [726](bugs/726-slow-page-evicted-again.md) |
| A breach of row 145 | Bug [723](bugs/723-name-waits-for-unsent-twin.md) |
| Breaches of rows 25 and 78 | They stay, under [713](bugs/713-shares-among-faults.md) |
| Row 3 allows marked HEADs for ever after one failure | So it did. A page must now have been seen to fail for a minute, and no fault excuses a mark |

## The checks of format 11
These ran at da74db18, on shared cores. What has no bug's number here is an open lead.

`lab/promises/check.sh --strict --with all` passed five seeds of ten. Among faults:

| seed | worst share, % | start at p99, s | broken |
|---|---|---|---|
| 71400 | 90.3 | 1.11 | |
| 71401 | 92.5 | 0.62 | |
| 71402 | 93.2 | 2.17 | starts |
| 71403 | 90.2 | 1.18 | |
| 71404 | 92.2 | 2.12 | starts |
| 71405 | 93.3 | 1.29 | row 35: a crawl that may have one request open had two |
| 71406 | 91.3 | 0.93 | |
| 71407 | 92.6 | 1.07 | row 3: marked `HEAD`s came twice, or without a minute of trouble |
| 71408 | 92.9 | 2.60 | starts |
| 71409 | 91.8 | 1.58 | |

`lab/check.sh 51101` passed 21 workloads of 27.

| workload | what failed |
|---|---|
| `fairness`, `hostile`, `dead-hosts` | Shares, or finishing in time. With the same seed they passed on quiet cores, at 82867668 |
| `shared-host` | Turns, also on quiet cores: 77.6%, where 85% are wanted |
| `mixed-day` | Retries sent `HEAD`s before robots.txt ([673](bugs/673-retry-tests-before-robots.md)) |
| `mixed-storm` | The same. Also, another crawl sent `HEAD`s for URLs that it had not been served, and one made 40 requests in five minutes to a host that was down. Scheduled runs waited for the store, which the manual allows and the audit does not |
