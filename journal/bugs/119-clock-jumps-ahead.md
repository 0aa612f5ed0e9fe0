# 119. A clock that jumps ahead upsets schedules

Status: open
Still wrong: If the leader's clock jumps ahead, schedules run early, and then make no run until the time that it showed has passed.

**Found by** a test with losses of power and clocks that jump.

**Showed as** schedules that ran early, and then not at all.

**Cause.** A schedule's next time follows from the leader's clock when it makes a run.

**Fix.** Not attempted.
