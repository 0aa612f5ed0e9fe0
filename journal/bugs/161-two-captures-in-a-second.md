# 161. The later of two captures in one second has no link

Status: partly mended
Still wrong: Of two captures of a URL in one second, the timestamps of `/cdx`, and so pywb and the dashboard's links, reach only the earlier. The page's dates and its TimeMap link to both.

**Found by** sorting `docs/limits.md` against the brief.

**Showed as** two lines of `/cdx` that lead to one body.

**Cause.** Memento and the replay tools name a second, and our links follow them.

**Fix.** The dates and the TimeMap list each further capture of a second that has another body or status. Its link has nine more digits, which are a checksum of those two. Milliseconds would not do, since most imported records have none, and a serial number would change when a capture is deleted.

`/cdx` keeps the 14 digits that its format has, so its readers still cannot tell the two apart.

**Cost.** None for other links.

**Test.** `TestEachOfTwoCapturesInOneSecondHasALink` in `internal/coordinator/public`. Its part with `/cdx` is expected to fail.
