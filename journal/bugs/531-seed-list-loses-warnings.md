# 531. A seed list loses warnings

Status: mended

**Found by** an independent check of the core.

**Showed as** ten moved sites without `seed_leads_nowhere`, and no `depth_limit_reached`.

**Cause.** `Scope.Admit` leaves links unchecked, and `leadsNowhere` takes those for followed.

**Fix.** A seed whose only links are unchecked has them marked, and the sieve warns once it has refused them all (`crawl/waysout.go`). A link beyond `max_depth` that a list may cover goes to the sieve too, which counts it as left out if one does. In `skips` it is still counted as out of scope.

**Cost.** A listed crawl sieves the links to other sites of its pages at `max_depth`.

**Test.** `TestListedSeedsWarnOfLeadingNowhereAndOfTheirDepth` in `internal/partition`.
