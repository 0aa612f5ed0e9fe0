# Upkeep had to learn twice that a store is uneven

**How it showed.** `TestYieldingKeepsUpWithAStoreThatIsOnlyUneven` failed in 7 of 201 runs, with about 1,850 calls where it wants 4,800.
Its dice are seeded, but Go's scheduler decides which call gets which throw.

**The cause.** `store.Yielding` spares a store for 90 s before it takes slow calls for usual, and it learnt that for reads and deletes apart.
If one kind had its first quick call only late in those 90 s, or after them, its other calls looked slow from then on. Both kinds then waited for another 90 s.

**The fix.** Both kinds count their calls over the same 90 s. If one shows that the store is uneven, the other takes its own mean for usual.
They are still timed apart. The old test is unchanged.

**What shows it.** `TestWhatReadsHaveTaughtOfAnUnevenStoreHoldsForDeletes` failed in every run without the fix, with the same count.

**The cost.** On an uneven store, the kind of call that is even is judged by its mean for a quarter of an hour, and not by its quickest.

**Checked independently.** All five tests of `Yielding` passed 1,000 times, and over 360 times with `-race -cpu 1`. In eleven simulated floods of 40 minutes, the queue of a congested store was about as long as before the fix, or up to about two thirds longer at times where deletes were slow or uneven. With and without the fix, a flood that lasts is learnt as usual: ten nodes raise the wait from 0.15 s to between 0.6 and 1 s, and thirty to over 3 s.

## What stayed open
This has been [mended](79-five-more-bounds.md#a-lasting-flood-at-the-store) since.

**A flood that lasts is learnt as usual** (`TestYieldingDoesNotTakeALastingFloodForUsual`, expected to fail). Ten nodes flood a store that serves 100 calls a second.
An urgent call waits for 0.5 s after five minutes, 1.1 s after fourteen, and 1.4 s after forty. The bound is 0.3 s, which holds in the first minute.
A node that is down to one call cannot tell the others' queue from a store that has become slower. It learns that wait and sends more, and the others then learn the longer one.

Two fixes were built, and neither was kept.

| a node learns a longer time | the wait after 40 minutes | what else |
|---|---|---|
| only once the last has expired | 0.63 s, though under 0.3 s after 5, 8 and 14 minutes | A store that slowed to 150 ms, and then to 400 ms, got 812 deletes in the next five minutes in place of 11,838. That is [H10](bug-H10-collection-fell-behind.md) again |
| also earlier, if nine calls in ten are slow | 0.63 s | It was not tried on that store |

The nodes' quarters of an hour do not end together, so each learns anew from the queue that the others keep up. A fix needs them to spare the store at the same time, which the leader would have to arrange.

**Checked independently.** The test showed the bug in 100 runs of 100, each time with a wait of 1.431 s. The older test that shares `flood` keeps its minute and its bounds.
