# A giant on real processes: killing it, ending it, and living beside it

All runs are on one 8-core VM with a folder store, and workers of one core and 512 MiB.

## Resuming
A worker logs `resumed` at a partition's first request, with the time since the assignment arrived and the reads from
the store until then. To reach 80 million URLs in ten minutes, half of each page's links are new here, not a tenth.

    go run ./lab/cmd/lab run giant-frontier --set duration=580s --set groups.giant.site.fresh=500 \
        --set groups.giant.max_pages=180000 --set 'faults=[
          {at: 9s, do: kill, target: holder, group: giant, disk: wipe, for: 10s},
          {at: 570s, do: kill, target: holder, group: giant, disk: wipe, for: 10s}]'

| run | URLs at the kill | to the first request | reads | bytes |
|---|---|---|---|---|
| first, with four kills | 1.1 M | 9 ms | 92 | 1.3 MB |
| | 17 M | 6 ms | 97 | 1.3 MB |
| | 44 M | 22 ms | 61 | 1.1 MB |
| | 75 M | **30.5 s** | 4,437 | **1,757 MB** |
| second | 1.1 M | 10 ms | 190 | 1.1 MB |
| | 86 M | 16 ms | 17 | 0.4 MB |

Both ended with exactly the URLs that their pages imply: 90,650,206 and 90,032,929. A store across a network adds
its latency for each read that the first URL needs, which was not measured here.

The 30 s were a fault that no test of the frontier alone had shown. The sieve had fallen behind, so the backlog was
full; a full backlog stops fetching; and it cannot shrink until the seen-set has been downloaded. Now the backlog that
a new holder finds counts apart from its budget, up to three budgets, and that room goes at half the sieve's pace. We
do not know that the backlog was full at the second run's kill; `TestGiantThatDiedWithAFullBacklogResumesAtOnce` makes sure of it.

Each worker downloads at 64 MiB a second at most, and the leader divides `--warm-rate` among those that are doing so.
An eighth of it is spread over all workers, so that none waits for the leader to begin. Rates follow within one report,
and never go below 256 KiB a second. The division has a unit test, and has not been measured with many giants at once.

## Ending
A crawl that finished by `max_pages` had discovered 19,991,401 URLs where its pages implied 20,000,001. Nothing was
lost, but nobody sieves a partition that has been given up. So:

| ending | waits for the sieve |
|---|---|
| finished, or paused by `max_frontier` | until it is done; nobody is in a hurry |
| suspended | up to 5 s, without making requests |
| handed over | no: the next holder carries on, and it is the one to finish or pause the crawl |
| cancelled | no: cancelling fences the holder, so that counts are final at once. `discovered` may stay short |

`max_frontier` counts URLs known to be new. While the backlog could take a crawl past it the sieve hardly rests, so
the limit is passed by what arrives during one batch, not by seconds of links.

## Neighbours
A giant with 32 slots used to run them all on its holder, and its reported cost left out its sieve and its parsing, so
the planner did not see the holder as hot. With both counted and its fetching spread, the holder's core went from 43%
to 22% at 31,000 URLs a second, and three borrowers took about 10% each.

    go run ./lab/cmd/lab run giant-frontier --set duration=335s --set groups.giant.max_pages=110000 --set 'faults=[]'

| the same VM, 1,553 starts each | start p50 | start p99 | stretch p99 | worst share in 5 minutes |
|---|---|---|---|---|
| with the giant | 7 ms | 51 ms | 0.97 | 98.9% |
| without | 7 ms | 35 ms | 0.96 | 99.7% |

**Start p99 is not within 10%.** In the slowest hundredth, the wait for the coordinator's answer grew (median 32 to
54 ms), and the time from there to the first request did not (10 to 11 ms). The ledger shares one disk with the store
here, which is the likely cause; we have not separated them. On other VMs p99 was 16, 33 and 37 ms with a giant, and
once 24 ms without, so this percentile also varies by more than the 10%.
