# 531. A seed list loses warnings

Status: open
Still wrong: With a seed list, warnings of moved sites and of `max_depth` are missing or wrong.

**Found by** an independent check of the core.

**Showed as** ten moved sites without `seed_leads_nowhere`, and no `depth_limit_reached`.

**Cause.** `Scope.Admit` leaves links unchecked, and `leadsNowhere` takes those for followed.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
