# 633. One wrong answer of the resolver ends a crawl

Status: open
Still wrong: If the resolver once answers 0.0.0.0 for a site, its queued URLs fail with a warning, and need a retry.

**Found by** an independent check of the operator's tools.

**Showed as** 118 of 200 pages.

**Cause.** A refused address is final for each URL, and is cached for 30 s.

**Fix.** None has been tried yet.
