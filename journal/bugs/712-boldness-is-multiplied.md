# 712. Crawls together ask more than the boldest

Status: open
Still wrong: A host gets one crawl's connections at another's delay.

**Found by** an independent check.

**Showed as** a host gets one crawl's connections at another's delay.

**Cause.** `asks.boldest` takes each limit from a different crawl.

**Fix.** None has been tried. Scale each crawl's connections to the shortest delay.

**Cost.** None.

**Test.** None yet.
