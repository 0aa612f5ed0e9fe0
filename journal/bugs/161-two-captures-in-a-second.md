# 161. The later of two captures in one second has no link

Status: mended

**Found by** sorting `docs/limits.md` against the brief.

**Showed as** two lines of `/cdx` that lead to one body.

**Cause.** Memento and the replay tools name a second, and our links follow them.

**Fix.** Every capture has an exact timestamp, with nine more digits that are a checksum of its status and digest. The dates, the TimeMap, the dashboard and the field `exact_timestamp` of `/cdx` use it. Milliseconds would not do, since most imported records have none, and a serial number would change when a capture is deleted. See [175](../175-one-exact-address.md).

**Cost.** None for other links.

**Test.** `TestEachOfTwoCapturesInOneSecondHasALink` in `internal/coordinator/public`.
