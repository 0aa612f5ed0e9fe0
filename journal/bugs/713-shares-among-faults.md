# 713. Shares and starts fall short among faults

Status: open
Still wrong: Among faults, shares can fall to 87%, and starts take 6 s.

**Found by** an independent check.

**Showed as** among faults, shares can fall to 87%, and starts take 6 s.

**Cause.** Not traced.

**Fix.** None has been tried. Begin with the losses of `giant2`.

**Cost.** None.

**Test.** None yet.
