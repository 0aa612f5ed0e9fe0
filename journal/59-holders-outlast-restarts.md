# 59. No restart or restore stops a live holder

## The problem
In the strict check, most lost slot-time and nearly all late starts followed restarts of the coordinators. Beside the convening itself:

- Every token jumped, so every holder dropped its uncommitted pages and loaded its crawl again.
- The gate had no inventory, so one silent worker kept every host from every crawl.
- That worker's 3 s began only when the ledger could write again, after a further second of grace.
- Every `Crawl-delay` began anew.

## The holder keeps its token
We first meant to let the token jump, and have the holder carry on under the new one. But its uncommitted records already say `Fairshare-Lease: ID/7`, and promise 2 forbids committing those once a later token has been shown.
Rewriting them means reading back what borrowers have stored, and dropping them means rolling the frontier back. We built neither. Instead:

- **A head keeps its token, and the next one jumps.** A restore can undo a hand-over, so `/partitions` now shows only witnessed tokens. A crawl without commits is shown without a witness, so its token jumps as before.
- **A commit names the epoch in which its holder last compared the head with its own state.** The ledger puts off any other. If the head lacks commits, one commit brings it up to them. That names the oldest generation among them, so the collector's floor guards it like any other.
- **Nobody loads a partition under a token of an earlier epoch.** So a token has one series of commits, and a sequence number is enough to compare by.
- **The holder starts again** if the ledger lacks a seal or a change of settings that it has acted on, or over 32 commits, or if the crawl has gaps.
- **A lease gives up its hosts** if the former coordinators may have outlasted its last renewal by 3 s. A restore can bring back a lease that had expired, whose hosts the gate had given to others.

`TestPromisesHoldWhenRestoresUndoHandOvers` fails in 16 of 40 seeds without the check of seals, and breaks politeness in 2 of 40 if leases keep their hosts.

## The gate
The inventory now says of each host and address which lease may have it, or that several may. It outlasts a convening that is no restore. Old disks that pass for good ones may lack part of it,
but we already assume that putting disks back outlasts a lease, so only rests can be hidden. Crawls with delays of over 1.5 s therefore still wait for every lease. After a restore, all do.

A `Crawl-delay` goes on from the last request that is known, if a claim on its host has outlasted the restart. That leaves one case, which is in [the limits](../docs/limits.md).
[Keeping unwitnessed leases from such hosts](11-politeness-across-crawls.md#p2-new-crawls-started-late-after-a-restart-and-on-workers-that-could-not-reach-the-leader) would close it, but stopped crawls while the store was away.

## What each change gained
In simulation, with `internal/faulttest/convened_test.go` copied into each commit. Each figure is one run, or one for each of two seeds.

    go test ./internal/faulttest -v -run 'AHolderGoes|RunsOutBetween|IsLostInARestart|LostWhileCoordinatorsRestart'

| | 2d4cedb | before these (8e60a3b) | holders go on (8788a91) | waits overlap (df48eed) | the gate (561a335) |
|---|---|---|---|---|---|
| requests of a crawl that needs 144, through five restarts | 175, 177 | 173, 181 | **144** | 144 | 144 |
| from a restart to its next request, if another worker was lost | 4.7 s | 4.5 s | 4.6 s | **3.5 s** | **0.9 s** |
| the same, if its holder was lost | 4.7 s | 4.5 s | 4.6 s | **3.5 s** | 3.5 s |
| a start, if a worker was lost | 4.3 s | 4.2 s | 4.1 s | **3.0 s** | **under 2 s** |
| the longest rest with a `Crawl-delay` of 20 s, among restarts | 83 s | 83 s | 83 s | 83 s | **under 27 s** |

On real processes, with `lab/promises/check.sh --strict --with all --seed N` on two cores of a busy machine. Each tenth of a second in the giants' worst windows is put down to one cause, from the history and the nodes' logs.
The later commits have other changes too, among them a quicker restore. There were too few runs to tell shares apart.

| commit | seed | slot-seconds lost while the gate waited | in a slow return | giants' requests cut or made again | worst share | late starts | start p99 |
|---|---|---|---|---|---|---|---|
| 2d4cedb | 5801 | 1,314 | 865 | 10.8% | 78% | 21 | 8.5 s |
| | 5802 | 1,194 | 549 | 8.0% | 73% | 24 | 6.8 s |
| | 5803 | 592 | 806 | 7.9% | 71% | 19 | 9.8 s |
| holders go on (8788a91) | 5801 | 1,340 | 547 | 6.8% | 80% | 4 | 4.1 s |
| and the gate (cb641c3) | 5801 | 449 | 316 | 6.0% | 83% | 6 | 2.8 s |
| | 5802 | 400 | 338 | 8.1% | 79% | 14 | 4.4 s |
| and all below (c61ab79) | 5801 | 96 | 281 | 6.2% | 83% | 2 | 1.7 s |
| | 5803 | 74 | 348 | 5.2% | 77% | 16 | 10.5 s |

**No run passes.** What remains is mostly the convening itself, which waits for all three coordinators, and the leases of lost holders.
The run of 8788a91 also broke row 3, probably because its checker was older than the HEADs that test a host. Those of cb641c3 broke row 11, and one row 1, by a redirect whose target was committed without it.
Both of c61ab79 broke row 25, each by one crawl that had started and was lost with all disks, 0.06 s and 0.5 s after its POST, which had no answer yet.

## Quick verdicts
A prototype barred a worker after a second, and its bars flapped, since a worker is readmitted whenever the others seem unwell too. We left the bar at ten seconds, and made quicker only what loses nothing and leaves no state:

- A worker gives up the crawls that it has yet to load, once its reads have failed for a second and the store has since answered the leader and most workers promptly.
- It tests the web after eight failures in a row at several hosts, unless a probe got through in the last minute. Its crawls move once a site has answered another worker half a second after those began.
- It is given no crawl meanwhile.

| `go test ./internal/faulttest -v -run 'ReachNoSite$\|AnOrphanResumes' -count 3` | before | b876073 |
|---|---|---|
| a crawl resumes, if its next holder is cut from the store | 13.2 to 13.3 s | 4.3 to 5.0 s, in 40 runs |
| the share of a giant with most slots, whose holders reach no site six times | 88.7 to 90.9% | 95.7 to 96.2% |
| the same for a giant with a third of them | 96.5 to 96.7% | 99.2 to 99.5% |

A hand-over that fetches until its successor is ready was not built.

## Wrong guesses
- We let every token of an epoch begin at a million, a new crawl's too. But a new crawl leaves a dead worker only under its first three tokens. One run of the test for starts passed, and 13 of 40 then failed.
- The first real restores still waited 3 s after they had ended. The claim of the old disks' own epoch had long been deleted, so its coordinators could not be called, and counted as running (3985308).
- The model of heads took a new group's bid for the opening of its epoch, and so called 10 of 120 histories not linearizable. The system was right.

## The pause between tries
`TestAWorkerThatIsLostInARestartHoldsUpOnlyItsOwnCrawlAndThatBriefly` failed about once in eight runs. After an outage of 4 s, a worker's calls to the ledger paused for up to 1.5 s between tries, and its crawl waited for one of them.
Those pauses now end at 0.75 s. The next request came after at most 0.71 s in 164 runs, against 1.45 s before. The test is unchanged.
