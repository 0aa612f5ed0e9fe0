# 476. Turns for far workers

## The problem
The gate offers a ticket, rings for the worker, and gives the ticket in the reply to its call. An offer lapsed after 150 ms, so that a silent worker keeps a host from nobody. A worker whose round trip was longer never got one ([4508](bugs/4508-a-far-worker-gets-no-turns.md)).

## The options
- **Patience:** the gate measures how long each worker takes to call when asked, and keeps its offers that much longer.
- **Notice:** it also makes them that much sooner, so the call travels during the host's rest.
- **Push:** the ring carries the ticket. That saves a call, but a ticket that may have arrived can only be taken back by the worker's report, or with its lease. [The patch](experiments/476-pushed-tickets.patch) has this on top of the other two, and the test that prints the table.

These figures are from the gate's simulation, with the real gate and agents and one seed. Six equal crawls share a host for seven minutes, and three of them are on the far worker.
Each cell has the worst crawl's part of the host's turns, and then how much of its time the host was used, in percent.

| the site's latency; the delay; the round trip | before | patience | patience and notice | push |
|---|---|---|---|---|
| 400 ms; 100 ms; 60 ms | 97; 95 | 97; 95 | 95; 95 | 97; 96 |
| 400 ms; 100 ms; 250 ms | 0; 77 | 95; 75 | 96; 79 | 98; 85 |
| 60 ms; 1 s; 250 ms | 0; 88 | 98; 82 | 96; 89 | 98; 89 |
| 400 ms; 1 s; 600 ms | 0; 90 | 95; 71 | 95; 80 | 99; 82 |
| a near worker, of four, is cut off for 3 s: the host idles for | 0.7 s | 0.5 s | 0.5 s | **2.9 s** |
| and of 59 such cuts, those that idle it for over 1 s | 11 | 6 | 8 | **59** |

**We chose patience and notice.** Pushing gains nothing for near workers, and up to 14 points of a host's time for very far ones. But every pause of a worker then stops every shared host at which it only waits, and workers pause far more often than they are far. We did not build the push into the real program.
On real processes, with 250 ms added to one worker's calls, the worst crawl's part rose from 0% to 94% and 93%, in two runs. With 600 ms the far crawls had more turns than the near ones, and the worst of those had just under 90% in one minute.

One late call at most doubles the measure. Otherwise a worker that had stood still once would be waited for, for 2 s, the next time.

## A turn still loses one round trip
The gate counts a rest from when the report arrives, and the worker counts a ticket's wait from when that arrives. Both err on the site's side, together by one round trip.
To win that back, the gate would have to know how the round trip divides between the two directions. No exchange of messages shows that. To assume halves would shorten rests by 125 ms on the very link of this bug, whose delay is all one way, and the machines' clocks need not agree.
So it stays, and [the limits](../docs/limits.md#shared-hosts) say so. Turns grow to twenty times the handover where they can, and with a round trip of 3 ms the loss is 0.3% of a default turn.

It is worst for a far crawl that takes many turns in a row, because it is much bolder than its neighbour. With a delay of 100 ms beside one of 1 s, and a round trip of 250 ms, the host is used for 44% of its time. A far crawl with four connections beside a near one with one gets 86% to 90% of its part, since only its own turns lose that time. Pushing mends neither.

## What the far worker may not change
A silent worker's limits stop counting after 250 ms, so that a crawl that has ended emboldens nobody. That is for the site's sake, and stays. `TestPolitenessHoldsWithFarWorkersThroughFaults` passed with 1,500 seeds.
