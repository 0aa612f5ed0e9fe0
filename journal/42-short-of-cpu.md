# 42. A cluster that is short of CPU begins less

The brake described here has been [replaced](78-cpu-as-slots.md).

A worker that has to wait for a CPU limits how many visits each of its crawls may have. The leader is more patient with a worker that was lately late, and `up` keeps the coordinators ahead of the workers.
With half the CPU that it needs, a cluster now just gets slower. With a quarter, it still fails: its workers cannot even keep their leases.

## The problem
[One run of `thousand`](18-scale.md#a-later-fix-every-upload-to-a-folder-waited-for-one-lock) lacked a fifth of its CPU, aborted two thirds of its requests, and took minutes to start a crawl. We had no trace of it.
`overload` is a tenth of that workload. From 30 s to 100 s its workers share one core, and then they get all back.

    taskset -c 0-2 lab run overload                  # the workers need 1.3 cores
    taskset -c 0-2 lab run overload --scale 1.5      # 2
    taskset -c 0-2 lab run overload --set 'faults=[{at: 30s, do: starve, target: all, for: 70s}]'    # 2, with the coordinators
    taskset -c 0-5 lab run overload --scale 3        # nearly 4

A build that counted every call and every abort showed three loops.

1. **Giants' holders starve first.** The kernel gives each process the same, and a holder that serves ten borrowers needs three times the mean. So a small shortage falls wholly on the holders.
   Their exchanges took over a second, and loans lapsed. A lapse aborts 64 requests of 16 s, and the freed slots are filled again at once, which is more work for the same holder.
   Borrowers that gave up were replaced by others, each with a TLS handshake. With 160 workers on a core, hardly any lent request was finished.
2. **Coordinators starve beside their workers.** At a niceness of 10, a hundred workers on a core outweigh a coordinator's thread ten times. Renewals took 0.8 s, a third of them failed, and every start waited.
3. **A lost lease makes work.** The worker throws its pages away, and others load its crawls, although it was only late.

## Options
These are single runs, on cores that others' compilers sometimes shared. Rates are requests a second during the shortage.

| | what it measured |
|---|---|
| A lease of 12 s, and timeouts to match | At first few aborts. But nothing held work back, so the queues grew: after half a minute exchanges took 3.6 s on average and 10 s at worst, and loans lapsed again. Every recovery would pay for it |
| A lease that a starved worker may lengthen | Not built. It has the same flaw, and the length of a lease is part of five arguments about safety |
| Wait longer for an exchange, and for a handshake | With the brake below, 359 answered and 41 aborted, against 359 and 48 without. Not kept |
| The leader lowers everybody's slots | Not built. It would keep to the weights. But one sick machine, or one hostile crawl, would slow the whole cluster |
| Brake by how long calls take | Not built. A slow network or ledger would look the same, and fetching less does not help there |
| **Brake by how long the worker waits for a CPU** | Chosen: `share/brake.go` |

## The brake
Twice a second a worker notes how late it wakes. Once the mean passes 100 ms, each crawl that it holds may have only so many visits, on all workers together, as under `max_slots`. So may each that it borrows from.
The limit rises and falls so as to hold the wait at 25 ms. It is never below 8, so no crawl stops, and small ones notice nothing. No open request is cut, no message has changed, and it needs no leader.
A worker that keeps a core busy by itself does not brake, since it divides that fairly already. In `bench` and `cost` the brake never engaged.
A braked crawl shows the limit `cpu`. Its `limited_by` used to blame only its own pages and patterns, and now names the machine too (`TestTheLimitCPUIsExplainedByBothOfItsCauses`).

| with 1.3 times too little | answered | aborted |
|---|---|---|
| no brake | 408 | 324 |
| hold the mean at 50 ms | 393 | 184 |
| **at 25 ms** | 435 | 175 |
| hold the recent peak at 100 ms | 334 | 45 |

The last wastes least, but saves a fifth fewer pages, and one pause of a VM would engage it.

**Patience.** A worker may be silent for three times as long as it lately was, and at most 12 s, before its lease ends. It still stops its own requests after 3 s, so safety does not depend on this.
Silence is counted in the leader's pulses, so an election adds none. The price is that the crawls of a worker which was late, and then dies, wait longer.

**Priority.** `up` raises the workers' niceness until all those on a core weigh as much as one thread of a coordinator. We did not measure that apart from the brake at the end. It is no help on separate machines, where coordinators should have cores of their own.

## Before and after
From 50 s to 100 s, by the sites' log in the run's record. Before is 5081189†. The seed is 1; second figures, and the second row, are of seed 2. With CPU to spare, 100 workers get about 620 answers a second, and 150 about 870.

| too little by | | answered a second | aborted | the worst giant's answers | the worst steady crawl's, of 5 | start p50; p99 | leases lost in the run |
|---|---|---|---|---|---|---|---|
| 1.3 | before | 408 | 324 | 507 | 5 | 0.07; 2.2 s | 0 |
| | after | 395 | 120 | 459 | 5 | 0.03; 0.8 s | 0 |
| 2 | before | 315 | 249 | **0** | 2 | 0.3; 4.4 s | 25 |
| | after | 339, 321 | 2, 2 | 44, 36 | 5, 5 | 0.1; 1.1, 1.9 s | 3, 5 |
| 2, with the coordinators | before | 164 | 655 | **0** | **0** | 7.6; 26 s | 3 |
| | after | 204, 214 | 2, 0 | 22, 23 | 5, 5 | 0.3; 2.3, 1.7 s | 3, 14 |
| nearly 4 | before | 258 | 20 | **0** | **0** | 6.4; 37 s | 1,218 |
| | the brake alone | 325 | 26 | **0** | **0** | 4.4; 35 s | 1,161 |
| | after | 387 | 33 | **0** | **0** | 4.2; **21 s** | **592** |

Between 20 s and 40 s after the shortage, which is one request of a giant later, the rate was 86% to 105% of the unbraked system's.
`TestWorkersThatAreShortOfCPUGetSlowerAndWasteNothing` shows the first loop on a simulated clock: 355 answers and no abort, and without the brake 230 to 258 answers and over 1,200 aborts.

## What is not solved
- **A starved worker can shorten a rest.** One that gets no CPU for seconds is as good as frozen, and cannot close its sockets when its lease ends. The site answers late, and the next holder's rest is up to a second short.
  That failed the audit in one of the four final runs at twice too little (one request), and at four times (one request; 23 before, and 19 with the brake alone). It is [the case that stays](08-cancel-suspend-and-patch.md).
  The two runs at twice too little before the change had none, so the higher niceness may make it likelier.
- **At four times, the calls that keep 300 workers alive take most of the core.** No limit on visits helps there. Run fewer, larger workers.
- **The first 20 s of a sudden shortage** still abort 180 to 340 requests a second, since those were begun before it. Start p99 was then 1.1 to 3.7 s, and once 14 s.
- **Giants lose first, and whatever their weights.** Each gets what its holder can bear. In a mild shortage their slots pass to and fro between them, and we think that most of the remaining aborts are the slicer making room.
- **In a mild shortage the brake [does harm](30-turns-and-addresses.md#how-low-a-giant-falls-when-cpu-is-short),** and [four attempts](30-turns-and-addresses.md#four-attempts-to-mend-the-brake) to mend that failed.
- `thousand` itself was not run again on a starved machine.

## Wrong guesses
- **That aborts took the CPU that was missing.** At 1.3 times, the same number of pages is saved with and without them. They waste the sites' work, and they starve the giants.
- **That a late timer shows the wait.** Go runs a timer's goroutine first. A holder's timers were 26 ms late while its exchanges took 160. The reading now waits its turn behind the calls that have queued.
- **That the limit could go as soon as no crawl reached it.** A holder that has just lost its loans is punctual, took 1,800 visits, and lost them again. The worker must be calm as well.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
