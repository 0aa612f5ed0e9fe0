# 116. Chance failures of the simulations

CI failed twice, each time for one test that mostly passes. So the tests of its `simulations` lane ran about 160,000 times, with 1 to 18 threads. That showed three causes, of which two were the system's.

| test | cause | before | after |
|---|---|---|---|
| `TestADamagedIndexIsMadeAgainFromTheCrawls` | damaged tables that take turns | 3 of 120 | 0 of 300 |
| `TestWorkersThatAreShortOfCPUGetSlowerAndWasteNothing` | the floor overtook a starved holder | 6 of 96 | 0 of 550 |
| `TestANamedTokenEndsAtOnceEverywhereAndLeavesNoHeir` | the test took no answer for a wrong one | 2 of 721 | 0 of 1,500 |

## Damaged tables that take turns
A lookup had four tries, and reported a table only if it failed twice in a row. But a scan goes on where it stopped, so another table may fail first the next time. All three failures had the order A, B, A, A.
The lookup then failed, and had reported nothing.

A lookup now remembers every table that has failed, and a table's first failure costs no try. Reporting at the first failure would be simpler, but one garbled read would then have a whole index made again.
`TestALookupHasTheIndexMadeAgainHoweverManyTablesAreDamaged` draws the order of failures, and 149 of its 200 seeds failed before. The rates above are those of the garbled case, cut to its first two steps.

## The floor overtook a starved holder
A starved holder [commits every 4 s](78-cpu-as-slots.md), and this seed's collector raises the floor every 3 s, without grace. A borrower's pack could so be too old when its commit came. The commit was rejected, and about 40 requests were cut.
A worker learned to name ahead only from its first rejection. In most runs that came in the shortage's first seconds, which are not judged. A starved holder now names ahead from its first commit on, and tells its borrowers to.
Their garbage then lies two generations longer, until they restart. A grace for the test would have hidden this.

**What is left.** When a shortage begins, two borrowers may take their slow holder for unreachable, and the leader moves the giant. In 4 of 468 runs that move ended inside the judged time. It cut up to 10 requests, where about 17 are allowed.
Not moving crawls off a busy holder was not tried, since one that is really cut off would then keep them.

## No answer is not a wrong answer
The test lets a mirror lag by up to 800 ms for each delivery, and two in a row can outlast a call. It now asks again after `ErrUnavailable`, and also looks for an heir. An independent check found it as strict.

## Margins
A rare failure needs many runs, but a near miss needs few. So for these runs a small program rewrote each comparison that guards a test's failure, to log both sides. These bounds on measured values came nearest:

| test | usually | at worst | bound |
|---|---|---|---|
| `TestAGiantWithMostOfTheSlotsKeepsItsShareThoughItsHoldersReachNoSite` | 96% | 91.4%, once in 59 runs | 90% |
| the two recoveries within three seconds | 2.3 s | 2.6 s | 3 s |
| a status while the store is away | 3 ms | 0.83 s | 1 s |
| a worker's calls in one second after an outage | | 91 | 120 |
| late embeds in `TestEmbedsDoNotWaitForTheWindowToComeRound` | 0 | 198, once in 76 runs | about 500 |

`TestNoRevisitLosesItsOriginalAmidDeletionsAndFaults` had once missed its premise at seed 31, with uploads that were delayed on purpose. Without that, the seed gave each tenant over 100 revisits in 30 runs of 30, and CI's seeds gave at least 90. It stays as it is.

To repeat a test as CI runs it:

    FAIRSHARE_TEST_LONG=1 GOGC=500 go test ./internal/faulttest -run ShortOfCPUGetSlower -count 100 -cpu 2 -artifacts

With one or two threads and that `GOGC`, a run takes under half the CPU that it does with 18 threads and the default.
