# Share slot-time, not requests

## The problem
A slot is held for as long as the site takes: 20 ms at one, 30 s at another. The promise is about the time
for which a crawl's requests are open, and a worker does not know what a request will cost when it starts it.

## How it was measured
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

## The design
A flow earns slot-time at the rate of its grant and pays while its requests run. Its account is kept as the
time by which it will have earned what it has used. That stands still while nothing runs, so flows that only
wait sit in heaps, and only those that hold a slot are searched. A request costs 4.7 µs among 2,000 waiting
flows (`go test ./internal/share -run - -bench Slicer`). Requests in flight count towards a flow's turn, so
credit cannot be spent all at once on slots that then stay taken.

## What we got wrong on the way
- **Fair to each slow crawl is not enough.** Many slow crawls with fractions of a slot can coincide, and a
  quick one beside them is squeezed until they end. Crawls slower than 2 s were capped as a class, until
  [a cap on each](keeping-slots-by-forecast.md) did as well.
- **Strict priority for polite crawls starved small hungry ones**, down to nothing in five minutes, when a
  large crawl with a backlog counted as polite. Fewer crawls count as prompt now, and a flow that is about to
  lose credit competes with them.
- **One heap for flows with different rules.** A first flow that was held back hid all those behind it. In one
  run 17 crawls fell below 95%, and one to 43% in 30 seconds. There is a heap for each set of rules.
- **We nearly removed patience**, the rule that a flow takes a slot beyond its grant only after the slot has
  been idle for 2% of the flow's latency. With seed 1 it made no difference. Over eight seeds, without it, a
  tarpit collected the slots that a quick crawl put down between visits, and left it 0.402 in 30 seconds.
