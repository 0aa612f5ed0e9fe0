# 119. A clock that jumps ahead upsets schedules

Status: partly mended
Still wrong: While the leader's clock is ahead, schedules run early, and one that runs twice in that time then waits until the shown time has passed. A worker's jump can still delay a crawl by five minutes.

**Found by** a test with losses of power and clocks that jump.

**Showed as** schedules that ran early, and then not at all.

**Cause.** A schedule's next time follows from the leader's clock when it makes a run.

**Fix.** Early in a term, and whenever its clock is set back, the leader brings back each run that lies too far ahead, to the first time after the last run's. It goes no further, since a clock that is wrongly behind would then repeat runs. Workers' clocks were not attempted.

**Test.** `TestARunThatAWrongClockHasPutFarAheadIsBroughtBack` in `internal/ledger`, on a simulated clock.
