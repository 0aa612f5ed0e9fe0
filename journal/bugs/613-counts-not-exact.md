# 613. Some counts of limits are not exact

Status: open
Still wrong: `depth_limit_reached` stops counting at 10,000, aliases can pass `max_pages_per_host`, and some embeds are missed after a million dropped links.

**Found by** an independent check of the way of a page.

**Showed as** 10,000 counted of 30,000 links, and 201 URLs saved under a limit of 10.

**Cause.** The bounds `maxLeftOut` and `manyStopped`, and `saveAlias`, which charges no limit.

**Fix.** None has been tried yet.
