# 257. URLs that are joined behind a query stay one seed

Status: open
Still wrong: In a file of seeds, URLs that are joined on one line after a `?` stay one seed, without a warning.

**Found by** an independent check of fixes.

**Showed as** one seed for the line `https://a.org/?p=1,https://b.org/,https://c.org/`.

**Cause.** The fix of 968 looks only before the `?`, since parameters do list URLs.

**Fix.** None yet.

**Cost.** None.

**Test.** `TestURLsThatAreJoinedBehindAQueryAreNotOneSeed` in `internal/crawl/seedfile`, as a known bug.
