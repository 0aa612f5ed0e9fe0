# Fault tests that had become looser, and a copy that could be lost

## The floor overtook prompt commits
Two thirds of the simulated clusters collect without grace. Any commit that was on its way when a generation began was then rejected, and its crawl was loaded again.
The crawl of a dead seed so missed its bound in 4 runs of 360, and a recovery took 3.1 s in one of 24. Five tests had been given a minute's grace, which hid that.

| option | |
|---|---|
| Always name two generations ahead, or let the floor lag by at least one | Not built. Storms would reach the floor far more seldom |
| **Name one ahead in a generation's last second** | Only a commit that is late is overtaken. With the floor's check planted out, 4 storms of 24 still fail |

The five draw their policy again. They passed 360 runs (dead seed), 180 (long delay), and 300 each (election, two recoveries).
The recovery with the leader had also gained a pause of 20 ms between the two losses. The test without it is back, with a bound of 5 s where it had 7, and passed 300 runs.
Two tests keep the grace that they were written with. They delay commits by 3 s and 7 s and want no page fetched again, which only a grace promises.

## A spilled crawl's copy
The test of a holder that reaches no site had stopped waiting for its crawl to spill. As it was, it failed once in about 400 runs, since no worker had the log.
Its workers have room for about 90 KB of copies, and two long logs came within 5 KB of that. The promises exclude that case.
The crawl spills again, and the other one arrives late, which leaves 50 KB.

## The quota
The old test expected a known bug, and bounded nothing. A simulation now holds the three seconds of `docs/limits.md`. In 24 seeds the last request began 0.4 to 1.8 s after the quota had been fetched.

## A copy's name was garbage, and then used again
[Copies are named](115-a-late-copy-and-quick-probes.md) by their content and their crawl's size, since each thinning was to leave fewer bytes. A collection's run can be thinned without that.
Such a thinning listed a deposed leader's copy as garbage. The next made the same object and relied on it, and it was deleted 90 s later. A thinning now spares the copies of its own size.
The test of chains had been allowed seven hours for a stray copy to go. The leader now looks at a thinned folder once more, so it has its four minutes again.

## Extents
The search for strays begins ten minutes into a term, so no storm meets it. We ran it every second instead, with extents of 1,200 bytes, in fourteen tests of storms, restores, deletions and `keep_days`.
It deleted uncommitted extents 156 times, and no judge found a loss. By reading we found that a shelf did not keep the pack with an extent's entries. That takes over 5,000 damaged places, and is mended.
