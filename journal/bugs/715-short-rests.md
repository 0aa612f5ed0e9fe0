# 715. Rests are too short

Status: open
Still wrong: Rests can be too short on a starved worker, with real round trips, and in imports by WASAPI.

**Found by** an independent check.

**Showed as** rests can be too short on a starved worker, with real round trips, and in imports by WASAPI.

**Cause.** Not traced.

**Fix.** None has been tried. See `lab/reports/design-target.md`.

**Cost.** None.

**Test.** None yet.
