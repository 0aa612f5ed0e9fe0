# 532. A raised depth skips the sitemap

Status: open
Still wrong: If `max_depth` is raised from 0, `try_sitemap` is not done for saved seeds.

**Found by** an independent check of the core.

**Showed as** 0 of 20 articles after `max_depth` was raised from 0.

**Cause.** `applyReading` tries the sitemap only for a page that has become a seed.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
