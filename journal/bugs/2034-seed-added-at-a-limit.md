# 2034. A seed that is added at a limit is not counted as pending

Status: open
Still wrong: A seed that is added once a crawl has reached `max_seconds` is warned of, but is not in `pending`.

**Found by** the work on [limits](../166-limits-stop-only-links.md), and confirmed by an independent check.

**Cause.** It was not traced.

**Fix.** None was attempted.

**Test.** There is none yet.
