# 193. Format 12, checked and timed

**The question.** Eleven rules replaced guesses, and the server and the ledger were divided. Did an old bug return, and what do the changes cost?

## The cost
`lab run bench` ran three times with each program, in turn, on an idle VM of 32 AMD EPYC cores. Both were driven by the new lab, whose sites now link their pictures. Every audit passed.

| | 76ead242 | ab089bd3 |
|---|---|---|
| pages per CPU-second | 637, 621, 637 | **593, 603, 602** |
| the workers' CPU, s | 160, 163, 159 | 172, 169, 171 |
| the coordinators' CPU, s | 55, 59, 57 | 59, 59, 59 |
| a small crawl's start at p99, ms | 38, 38, 40 | 39, 42, 43 |
| the worst share in 30 s | 95.3%, 94.6%, 94.6% | 94.4%, 94.6%, 94.5% |

A CPU-second saves 5.5% fewer pages, by the medians. The workers take nearly all of that. It was not traced to single changes. Finding links takes 4% to 5% more instructions ([191](191-ten-more-reports.md)), and the [brake's pulse](188-a-brake-for-heavy-tenants.md) runs wherever two tenants share a worker.
One run on four crowded cores had shown 616 against 617, so a single run there could not see a loss of this size.

## Old bugs
Two sets of scripts drive real processes through the cases of bugs that were mended earlier.

| set | program | right | shows its bug | cannot tell | not run |
|---|---|---|---|---|---|
| 212 scripts for bugs since format 6 | 4f8ef254; six at 27530bfc or just after | 208 | 0 | 4 | |
| 85 scripts for the bugs of format 2 | 27530bfc or just after | 79 | 0 | 2 | 4, which need an idle machine |

- Two scripts restore a ledger that has a replica, which now needs `--take-over`. One waits less long than a restore beside silent coordinators now does. Those are the rules of [171](171-a-lease-from-the-store.md) and the entry after it.
- Two have a control that expects a 2xx while the store is away, and could not tell at 76ead242 either.
- In one, a cluster had not come up in time on busy cores.

## What the whole suite found
Each author had run the tests near a change. Three runs of all tests still found these:

| failure | cause |
|---|---|
| a collection counted 257 of its 301 crawls after its index was made again | The last batch of crawls was entered in the step that declared the index whole, and counted only a step later. The indexer had always won that race, until it shared the leader with the backlogs. The end is now a step of its own |
| a page that awaits a browser took over 1.5 times its charge | New fields had moved it to a larger size class. Our first fix, a higher charge, broke the bound on a full worker's queue. Putting its flags together saved 32 bytes |
| the program did not compile for macOS | A file for other systems had stayed behind when its package moved |
| a cut file of zstd frames gave no warning | The test drew its cuts in the order of a map, and one fell between two frames. Trying every cut showed that only those are silent, and such a file is sound |
| the README's tests took six minutes on twelve cores | Most fault tests ran one after another. They now run side by side |

## A test that was replaced
`TestContractOfRaces` deletes crawls among faults, with the operator's token. It wanted none of their files in WASAPI from the moment of the deletion. The operator's list now has [every file that is still kept](170-unknown-means-keep.md), and a deleted crawl is kept until the leader has found that nothing needs it. So the old assertion failed in one run of three.
The test now demands that such files never return to the list, and that the list is empty once the store has lost them.
