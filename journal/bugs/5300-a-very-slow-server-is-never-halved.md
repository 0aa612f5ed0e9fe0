# 5300. A very slow server is never halved

Status: mended

**Found by** an independent check of [the new widths](../470-judging-a-server-by-its-times.md). No release had it.

**Showed as** an address that went from 0.2 s to 33 s for each answer, and whose open requests then grew from 38 to 59.

**Cause.** A suspicion ended after 30 s without 16 further answers, and the slow times then became what was usual. Such a server answers in bursts that lie further apart. The width was also held for only a second after each answer.

**Fix.** A suspicion ends only if no request has been *sent* to its sites for 30 s. Six answers are enough for a verdict after 10 s. The width does not grow while a verdict is open.

**Cost.** None that we know of. The halving needs two bursts, since one is also what a passing stall gives.

**Test.** `TestAServerThatTakesHalfAMinuteIsHalvedOnce` in `internal/gate`.
