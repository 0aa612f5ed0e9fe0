# 160. Segments behind a long gap in a film are lost

Status: open
Still wrong: After 500 missing segments of a film, most further ones fail unasked until one is found. The crawl warns, and a retry asks for them.

**Found by** sorting `docs/limits.md` against the brief.

**Showed as** one request for the 20 segments behind a gap of 1,000.

**Cause.** A manifest can name a hundred thousand segments that do not exist, so after 500 only one in 64 is asked for ([entry 122](../122-misjudged-requests.md)).

**Fix.** None was attempted. Going back over the skipped ones when a sample is served would mend most of it.

**Test.** `TestTheSegmentsBehindALongGapInAFilmAreSaved` in `internal/partition` is expected to fail.
