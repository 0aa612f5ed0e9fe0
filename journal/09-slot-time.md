# 9. Crawls share slot-time, and the leader divides it across workers

A crawl pays for the time that its requests are open, not for their number. And because being fair on each worker is not fair overall, the leader
divides all the cluster's slots and tells each worker its part. Both decisions stand. The way in which a worker enforces its part
was [first a strict cap](10-the-strict-cap-on-slots.md), and is now [a bound on the mean](31-slots-as-a-mean.md), so the tests named here are those of the commits given.

## The problem
A slot is held for as long as the site takes: 20 ms at one, 30 s at another. The promise is about the time
for which a crawl's requests are open, and a worker does not know what a request will cost when it starts it.

## Options: what a crawl pays for
`internal/share` has a seeded simulation. It drives the real planner, slicers and gate with models of the
sites and of the worker's feeding of visits. A judge that shares no code with the planner computes each
second's shares from the true demands, and finds each crawl's worst sliding window. **All figures here are
simulated**, from seed 1 at b913b00. Each is the part of its share that the worst-served crawl got.

    go test ./internal/share -v -run 'Simpler|Uneven|TurnsSlow'

| A free slot goes to | 16 equal crawls on 64 slots; one turns from 0.2 s to 30 s: 5 min / 30 s | 60 crawls on 384 slots, weights 1 to 1,000, 20 ms to 30 s: 5 min / 30 s | requests made in the second case |
|---|---|---|---|
| the next crawl in turn | 0.048 / 0.030 | 0.008 / 0.008 | 37,825 |
| the fewest requests for its grant | 0.050 / 0.038 | 0.004 / 0.003 | 153,665 |
| **the earliest turn in slot-time** | 0.998 / 0.970 | 0.968 / 0.937 | 429,567 |

The two losers kept 100% of the slots busy, against 98%, and fetched far less: slow sites had the slots.
They stay in the tests, which fail if the judge ever finds them fair.

On real processes, with the same round robin planted in the slicer, the worst 30 seconds were 21.6% against 96.8%,
and in a later run 20.0% against 98.3% (`FAIRSHARE_TEST_LONG=1 go test -v -run Planted ./lab/e2e`).

### The decision
A *flow* is one crawl's requests on one worker, and its *grant* is the part of the crawl's share that lies there.
A flow earns slot-time at the rate of its grant and pays while its requests run. Its account is kept as the
time by which it will have earned what it has used. That stands still while nothing runs, so flows that only
wait sit in heaps, and only those that hold a slot are searched. A request costs 4.7 µs among 2,000 waiting
flows (`go test ./internal/share -run - -bench Slicer`). Requests in flight count towards a flow's turn, so
credit cannot be spent all at once on slots that then stay taken.

## Options: fair on each worker, or overall
A crawl's partition has one holder, chosen before its demand is known. Its share may be ten workers, or its
neighbours may be heavy. Figures are from the simulation of [file 9](09-slot-time.md), seed 1.

    go test ./internal/share -v -run 'Simpler/local|Uneven|OwedTen'

| | a crawl owed ten of twelve workers: worst 5 min; slots busy | 60 uneven crawls on 6 workers: worst 5 min; crawls under 95% |
|---|---|---|
| local: the same slicers, by weight, no leader and no loans | 0.099; 83% | 0.076; 25 |
| **global: water-filling, laid out as grants** | 0.996; 100% | 0.968; 0 |

The global plan needed 11 loans for the first case, the fewest possible, and 5 for the second. A round at
10,000 crawls on 1,000 workers, with all reports and answers, takes 12 ms
(`go test ./internal/share -run - -bench Planner`).

### Lend the work, or move the crawl
We meant to lend whatever does not fit on its holder. But a worker keeps a visit waiting for each crawl that
it runs, and a waiting visit ties up a connection. A crawl with one connection, split over two workers, got
0.57 of its share; rules for which worker should take its next visit gave 0.55. So:
- a crawl with a demand under four slots never borrows, and its partition is **moved** if the holder is
  crowded: 0.975 in the same scenario (`-run SlotsRotate`), with 4 moves;
- a larger crawl with few connections to spare gets a cap on its waiting visits at all but one worker. With 60
  connections on four workers it got 0.931 without the cap and 0.972 with it (`-run Borrower`);
- crawls with many connections borrow freely, and are the first to be pushed off their holder.

### Correcting the plan by what is measured
- **Demand is an estimate.** The planner scales it by what the crawl does with its slots. Reported at half or
  ten times the truth, the worst 30 seconds after the first 30 are 0.970 and 0.952 (`-run WrongDemands`).
  A first version could cut a demand and never raise it again: on workers that it fills, a crawl cannot show
  that it would use more. A backlog is now evidence enough.
- **Shortfalls are repaid.** Our first controller let raises come out of everyone in proportion. Crawls
  that could not use their raise then cost the others about 10%. Raises are now paid from cuts and a levy of 1%.
  Each worker's headroom is measured and booked, so that it is not paid by one small neighbour. The gain is
  modest: without both, the worst 30 seconds fall from 0.937 to 0.919 in `-run Uneven`, and from 0.940 to
  0.896 after the faults in `-run SharesSurvive`.
- **A holder short of CPU** gives up slots, since lending a page costs it less than fetching one: 837 pages a
  second against 440 in the model of `-run HolderShort`.
- **Placement must be sticky.** Two giants on one holder swapped workers when one's loan shrank to nothing,
  and the slow one took all the slots. A crawl that already runs at home now counts as a third
  of its size.

### Where it fell short
These figures are from before [the forecast](10-the-strict-cap-on-slots.md#second-design-keep-a-slot-by-forecast), which has the later ones.

The targets are 95% in every five minutes, and 90% in every 30 seconds for crawls owed a slot or more with
fetches under 2 s. The tests run seed 1, on which the constants were tuned most. With `FAIRSHARE_SEEDS=8`,
12 checks miss a target: the worst five minutes are 0.929 and the worst 30 seconds 0.874. None breaks the
promise of 90% in five minutes. The misses are polite crawls on workers of four slots, crawls that get a few dozen
turns at a shared host, and hungry crawls where they are few and so pay much for headroom.

The more crawls, the worse the worst. With `FAIRSHARE_SCALE=n go test ./internal/share -v -timeout 1h -run DesignTarget`,
ten uneven crawls and three new ones a minute for each worker, and a change of leader, **the test fails**:

| workers, crawls | worst 5 min | crawls under 95%, under 90% | worst 30 s | crawls under 90% | busy | start p99 | stretch p99 |
|---|---|---|---|---|---|---|---|
| 100, 1,000 | 0.907 | 4, 0 | 0.840 | 8 | 97.9% | 30 ms | 0.94 |
| 1,000, 10,000 | 0.777 | 47, 7 | 0.488 | 99 | 97.9% | 38 ms | 0.94 |

The larger run made 91 million requests, with 20,727 aborts, 470 moves and 1,333 loans at its end; a plan took
13 ms, and the run 11 minutes. **Seven crawls in 10,000 broke the promise of 90%.** The worst had 132 polite
connections to sites that answer in 20 ms. [The causes](10-the-strict-cap-on-slots.md#why-six-crawls-in-ten-thousand-missed-their-shares) were found later.

## Wrong guesses
A crawl is *prompt* here if its share covers its demand, so that it goes first, and *hungry* if it could use more than its share.
- **Fair to each slow crawl is not enough.** Many slow crawls with fractions of a slot can coincide, and a
  quick one beside them is squeezed until they end. Crawls slower than 2 s were capped as a class, until
  [a cap on each](10-the-strict-cap-on-slots.md#second-design-keep-a-slot-by-forecast) did as well.
- **Strict priority for polite crawls starved small hungry ones**, down to nothing in five minutes, when a
  large crawl with a backlog counted as polite. Fewer crawls count as prompt now, and a flow that is about to
  lose credit competes with them.
- **One heap for flows with different rules.** A first flow that was held back hid all those behind it. In one
  run 17 crawls fell below 95%, and one to 43% in 30 seconds. There is a heap for each set of rules.
- **We nearly removed patience**, the rule that a flow takes a slot beyond its grant only after the slot has
  been idle for 2% of the flow's latency. With seed 1 it made no difference. Over eight seeds, without it, a
  tarpit collected the slots that a quick crawl put down between visits, and left it 0.402 in 30 seconds.
