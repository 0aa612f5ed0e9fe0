# 630. A crawl that begins while the only renderer restarts is not rendered

Status: open
Still wrong: If all renderers are away for over a minute, crawls that began meanwhile finish unrendered, without a warning.

**Found by** an independent check of the operator's tools.

**Showed as** 0 of 10 scripted pictures after a renderer was away for 70 s.

**Cause.** The leader forgets its renderers after a minute, and only a crawl that has seen one warns.

**Fix.** None has been tried yet.
