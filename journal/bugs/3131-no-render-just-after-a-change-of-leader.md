# 3131. A crawl can end without rendering just after a coordinator dies

Status: mended

**Found by** `mixed-storm` in [the last check of format 14](../388-the-last-check-of-format-14.md), once.

**Showed as** a crawl that was submitted 1.3 s after a coordinator was killed, and finished 0.3 s later with one page. The page needed a browser and the cluster had renderers, but the crawl warned `needs_browser` and lacked all that the page's script links to.

**Cause.** Not traced. A new leader may answer that there is no renderer before the renderers have found it.

**Fix.** It was traced and mended as [4401](4401-a-new-leader-forgets-renderers.md).

**Test.** None. `lab run mixed-storm --seed 71200` showed it.
