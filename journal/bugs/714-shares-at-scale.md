# 714. Shares fall short at scale

Status: open
Still wrong: Shares fall short on 1,000 workers, on busy cores, at shared hosts and beside wide crawls.

**Found by** an independent check.

**Showed as** shares fall short on 1,000 workers, on busy cores, at shared hosts and beside wide crawls.

**Cause.** Not traced.

**Fix.** None has been tried. Reproduce it with small nodes on one machine.

**Cost.** None.

**Test.** None yet.
