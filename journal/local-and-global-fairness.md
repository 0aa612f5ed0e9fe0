# Fair on each worker is not fair overall

## The problem
A crawl's partition has one holder, chosen before its demand is known. Its share may be ten workers, or its
neighbours may be heavy. Figures are from the simulation of `slot-time-not-requests.md`, seed 1.

    go test ./internal/share -v -run 'Simpler/local|Uneven|OwedTen'

| | a crawl owed ten of twelve workers: worst 5 min; slots busy | 60 uneven crawls on 6 workers: worst 5 min; crawls under 95% |
|---|---|---|
| local: the same slicers, by weight, no leader and no loans | 0.099; 83% | 0.076; 25 |
| **global: water-filling, laid out as grants** | 0.996; 100% | 0.968; 0 |

The global plan needed 11 loans for the first case, the fewest possible, and 5 for the second. A round at
10,000 crawls on 1,000 workers, with all reports and answers, takes 12 ms
(`go test ./internal/share -run - -bench Planner`).

## Lend or move
We meant to lend whatever does not fit on its holder. But a worker keeps a visit waiting for each crawl that
it runs, and a waiting visit ties up a connection. A crawl with one connection, split over two workers, got
0.57 of its share; rules for which worker should take its next visit gave 0.55. So:
- a crawl with a demand under four slots never borrows, and its partition is **moved** if the holder is
  crowded: 0.975 in the same scenario (`-run SlotsRotate`), with 4 moves;
- a larger crawl with few connections to spare gets a cap on its waiting visits at all but one worker. With 60
  connections on four workers it got 0.931 without the cap and 0.972 with it (`-run Borrower`);
- crawls with many connections borrow freely, and are the first to be pushed off their holder.

## Feedback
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

## Where it fell short
These figures are from before [the forecast](keeping-slots-by-forecast.md), which has the later ones.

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
connections to sites that answer in 20 ms. [The causes](misses-among-ten-thousand.md) were found later.
