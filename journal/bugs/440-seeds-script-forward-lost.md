# 440. A seed that forwards by a script is saved alone

Status: open
Still wrong: If a seed's script forwards to another host or folder, the crawl saves nothing there, without a warning.

**Found by** an independent check of the fixes for 405 and 408.

**Showed as** 0 of 6 pages at another host, 0 of 6 outside a prefix, 0 of 1 with the scope `page`, and 1 of 6 with a depth of 1. Format 8 saved them all.

**Cause.** Those fixes made each of a script's navigations a plain link, also one that every visitor takes.

**Fix.** None has been tried yet.

[A patch](../experiments/follow-a-seeds-script.patch) has a fix that has not been through the whole of CI.
