# 257. URLs that are joined behind a query stay one seed

Status: mended

**Found by** an independent check of fixes.

**Showed as** one seed for the line `https://a.org/?p=1,https://b.org/,https://c.org/`.

**Cause.** The fix of 968 looked only before the `?`, since parameters do list URLs.

**Fix.** Such a line is refused with its number and the remedy, also if the URLs are joined behind a `#`. A parameter whose value begins with a URL may go on with more, as in `?urls=https://b.org/,https://c.org/`, since that is how sites list them.

**Cost.** A URL such as `/out?id=7,https://b.org/` must be in quotes.

**Test.** `TestURLsThatAreJoinedBehindAQueryAreNotOneSeed` in `internal/crawl/seedfile`.
