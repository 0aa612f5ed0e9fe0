# 165. Crawls with long delays keep only a minute together

Status: open
Still wrong: Crawls with delays of over a minute each keep their own, but together only a minute. One rest can also be cut to 1.5 s if all coordinators return on old disks.

**Found by** sorting `docs/limits.md` against the brief.

**Showed as** a site that is asked more often than the boldest of those crawls would alone.

**Cause.** The gate keeps at most a minute of one crawl's delay against the others, or a tenant could close a host by choosing a long one.

**Fix.** None was attempted.

**Test.** `TestCrawlsWithLongDelaysKeepTheirOwnAndAMinuteTogether` in `internal/gate` has an expected failure for the first.
