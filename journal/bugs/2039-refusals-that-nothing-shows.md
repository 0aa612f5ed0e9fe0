# 2039. Two refusals of a page without its seed's cookies are silent

Status: open
Still wrong: A page can be saved as its refusal, without a warning, if the site admits visitors by a cookie whose name begins with `_`, or answers a single page with 404 and starts no session for a `HEAD`.

**Found by** an independent check of sessions.

**Cause.** `cookies.MayHoldState` takes a name that begins with an underscore for a counter's or a bot filter's, unless it names a session. In the second, the crawl's `HEAD` requests do not give it the session that the page needs, and one 404 looks like any missing page.

**Fix.** None was attempted.

**Test.** `TestAPageThatNeedsItsSeedsCookieIsSavedOrWarnedOf` in `internal/coordinator/server` is expected to fail. In its second case, a `HEAD` gets an id that admits nobody. If a `HEAD` gets no id at all, the page is saved with its seed's id, and the crawl warns.
