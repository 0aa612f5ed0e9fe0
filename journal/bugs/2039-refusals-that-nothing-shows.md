# 2039. Two refusals of a page without its seed's cookies are silent

Status: mended

**Showed as:** A page can be saved as its refusal, without a warning, if the site admits visitors by a cookie whose name begins with `_`, or answers a single page with 404 and starts no session for a `HEAD`.

**Found by** an independent check of sessions.

**Cause.** `cookies.MayHoldState` takes a name that begins with an underscore for a counter's or a bot filter's, unless it names a session. In the second, the crawl's `HEAD` requests do not give it the session that the page needs, and one 404 looks like any missing page.

**Fix.** The name of an id no longer decides whether a refused page gets a walk. And a request that is refused under ids of its own is made once more with those of its seed. See [entry 197](../197-every-refusal-is-tested.md).

**Test.** `TestAPageThatNeedsItsSeedsCookieIsSaved` and `TestWhatASiteKeepsFromNewcomersIsSaved` in `internal/coordinator/server`.
