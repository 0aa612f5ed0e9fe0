# Whoever sees a Retry-After tells the gate

## The problem
A `Retry-After` had one way to travel: in the end of its visit to the crawl's holder, and in the holder's report to the gate.
Each step needed a live loan or lease. [A seeded run](checked-again.md) showed a holder asking a host again 2.66 s after its
cut-off borrower had been told to wait 3 s. That was rare only because the sites there ask for 3 s, of which the judge allows 2. With
sites that ask for 20 s, and a fault aimed at the worker that is told so, 22 of 40 runs broke the wish.

    FAIRSHARE_SEEDS=40 go test ./internal/faulttest -run RetryAfter
    FAIRSHARE_PLANT=1 go test ./internal/faulttest -run 'Planted/Retry-After' -v -timeout 1h

## What no system can do
A worker that dies as it reads the header tells nobody, and one that is cut off from everybody tells nobody until that ends.
To the others this looks the same as a fault in which no site said anything. Only pessimism covers it: leave every host that a
lost worker was using alone for ten minutes, the longest wish that we grant. Recovery would then take ten minutes instead of
four seconds, after every crash. We do not do that.

## Options
Only the last was built.
- **The borrower's own gate agent reports it.** It needs a live lease and a way to the leader, and those are what is missing.
- **It rides on renewals or commits.** Any coordinator takes those. But sites would then decide how large, and how prone to
  conflict, the writes are that keep a lease alive.
- **Any coordinator writes it to the ledger, where the leader reads it.** The note is a time on the writer's clock, so every
  `Retry-After` would be off by the skew between two coordinators. And the ledger takes no write without a leader anyway.
- **A call of its own, `Hold`, which any coordinator passes on to the leader.** It names no lease, and carries durations. The gate
  obeys at once, and answers when its note is in the ledger. Until then the worker repeats it, four times a second and at each
  coordinator in turn, under whatever lease it has by then, or none. A worker that drains waits for the answer.

The old way stays. It needs no leader, and is the faster for the crawl's own requests.

That left those who cannot *hear*. A borrower that was cut off could begin requests for the 2.5 s of its loan, although
another had been told to wait. It now begins none once its last answered exchange is 1.5 s old; those that are open may still finish.

| the worker that is given the `Retry-After` | runs of 10 that broke it, without `Hold` | with it, of 40 |
|---|---|---|
| cannot reach other workers, nor they each other | 3 | 0 |
| reaches only the coordinators that do not lead | 5 | 0 |
| is cut off until its lease has ended; judged from 2 s after it is back | 6 | 0 |
| dies 10 ms later, and the leader 200 ms after that | 8 | 0 |

With `Hold` but without the 1.5 s, the first case failed in 1 run of 40. The test that found the defect, and its judge, are as strict as they were.

## What is promised
Two seconds after a response with `Retry-After` has been read to its end, no crawl begins a request to that host until the time
is over, whoever dies or loses a lease afterwards. The two seconds count from when the worker that read it can get a message to
the leader, through any coordinator. The exceptions:
- That worker dies first, or it and the leader both die within the 100 ms or so in which the note is written. The site must then say it again.
- A holder that has the host on loan, and hears neither from the leader nor from that worker, goes on until it does or its lease
  is ended, which takes about 8 s. So does any holder while a new gate still waits to hear from every worker.
