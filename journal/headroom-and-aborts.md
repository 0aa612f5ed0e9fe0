# Headroom against aborting

*Holds and headroom have since given way to [a forecast](keeping-slots-by-forecast.md). Aborts are as described here.*

## The problem
Slots are a hard limit, and giants fill them. Going first in the queue is enough while slots come free every
few milliseconds. When giants' fetches take 30 s, a new crawl, or a polite one back from its rest, needs a
slot that was left idle or one taken by force. Idle slots count against the 95% that must be busy. An abort
wastes a fetch, and the site sees the request twice.

## Measured
In the simulation of `slot-time-not-requests.md`, seed 1, at b913b00: three giants, and 300 new crawls a minute
for two minutes. Each cell is start p99, stretch p99, slots busy, aborts.

    go test ./internal/share -v -run NewCrawls

| workers x slots, giants' latency | no aborts | no headroom | **both** |
|---|---|---|---|
| 4 x 64, 0.3 s | 19 ms, 0.93, 99.3%, 0 | 22 ms, 0.93, 99.9%, 0 | 19 ms, 0.93, 99.3%, 0 |
| 8 x 8, 0.2 s | 103 ms, 0.93, 98.2%, 0 | the same | the same |
| 4 x 64, 3 s | 51 ms, 0.93, 97.3%, 0 | 102 ms, 0.94, 99.3%, 79 | 46 ms, 0.93, 97.3%, 5 |
| 4 x 64, 30 s | 8.7 s, 4.2, 97.5%, 0 | 103 ms, 0.94, 97.0%, 245 | 102 ms, 0.95, 96.3%, 178 |
| 8 x 16, 30 s | 16.6 s, 6.5, 97.3%, 0 | 103 ms, 0.97, 93.9%, 485 | 103 ms, 0.96, 92.9%, 421 |

"No aborts" has `Slicer.victim` find nothing, and "no headroom" has `Slicer.headroom` return 0. Holds for
flows that are expected back remain in both.

Neither will do alone. Without aborts, a crawl that arrives after a tarpit also gets nothing in its first
30 seconds (`-run Tarpit`). Without headroom, long polite crawls lose a little at every request: the worst five
minutes of `-run Uneven` fall from 0.968 to 0.889, and aborts double, from 310 to 620 in 430,000 requests.

## The design
Idle slots have a budget of 2.5%, or up to 3.6% where that buys one whole slot. The cheapest use of it is a
*hold* for a flow whose return can be foreseen: without holds, the worst crawl on workers of four slots gets
0.714 instead of 0.979 (`-run SmallWorkers`). Headroom takes the rest, and grows only while prompt requests are late or
fetches are slow. A fetch is aborted only if it, or its crawl, has shown itself slower than a second; the
youngest goes first, and a URL aborted twice is spared, or four times for a new crawl's first requests.

## What failed
- **Aborting more to stay above 95% busy.** In the last row, aborts come faster than the giants finish pages,
  every running URL is soon spared, and stretch reaches 2.4 with 708 aborts at 96.7% busy. Now each abort for
  a young crawl buys three slot-seconds of headroom. **That row misses the 95%**, knowingly: the small crawl's
  wait matters most, and its test asks for 90%.
- **Letting the leader shrink the headroom** whenever hungry crawls lost more than 3.6%. It traded their misses for
  worse ones among polite crawls (stretch up to 1.36), and was taken out again.
- **Very quick requests may run in the headroom**, since they are as good as a free slot. At first they did not
  count towards it, so it never filled, and a slower crawl waited for ever: 0.16 in 30 seconds, seen only at
  1,000 crawls.
