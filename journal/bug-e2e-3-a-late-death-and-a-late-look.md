# e2e 3: two tests of real clusters depended on being on time

Both causes were in the tests.

## A worker that was slow to die
**How it showed.** On swamped cores, `TestPoison/overflow is paused alone on 3` said that a known poison had killed another worker. That was seen again in 2 of 8 clusters that shared two busy cores. Four others there ran out of the test's 90 s.

**The cause.** A worker takes seconds to die of a stack overflow, and on such cores longer than its lease. The crawl then moves on, kills two other workers and a cell, and is paused, all before the first worker has exited.
The test counted the deaths at the pause, and laid the late one to the crawl's resumption.

**The fix.** The planted poison now logs each worker that it strikes. The test waits for those to die, allows no other death, and also allows no worker to be struck after the pause.

**What shows it.** With the first worker that is struck frozen until the pause, the old test failed 3 times of 3, and the new one passed 3 times of 3. It still fails if a resumed crawl is run outside a cell.

## A rest that was noticed late
**How it showed.** It was found by reading. With 1.5 s of delay after the submission, `TestContractOfLongRests` gave up waiting until the rest ended.

**The cause.** It counted the requests 59 s after it had *noticed* the first. If it was a second late, the count included the request that ended the rest, and it then waited 45 s for one that was a minute away.

**The fix.** It counts halfway through the rest, and takes the rest's end from the time of the first request. The same delay now does no harm.

**The cost** is none.

## Swamped cores
With two to three times CI's load on each core, other tests of `lab/e2e` ran out of their 45 s: clauses of `TestContractOfGateways`, `TestContractOfDetails` and `TestContractOfDamage`. Two of `TestContractOfUpgrading` got a 503 just after a restart.
None of that was seen at CI's own load, but its lane was saturated for over a minute. `.ci/run` now runs half as many of these tests at once, which takes about two minutes longer. No test's limits or workload changed.

**Checked independently.** Both tests are as strict as before. The five clauses of `TestPoison` that changed passed twice each, and the two that were tried failed when a pause forgot the crawl's strikes. `TestContractOfLongRests` passed 3 times of 3. No test of `lab/e2e` waits for another, so fewer at once cannot block any.
