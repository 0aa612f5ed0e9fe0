# 160. Segments behind a long gap in a film are lost

Status: a limit

**Found by** sorting `docs/limits.md` against the brief.

**Showed as** one request for the 20 segments behind a gap of 1,000.

**Cause.** A manifest can name a hundred thousand segments that do not exist, so after 500 only one in 64 is asked for ([entry 122](../122-misjudged-requests.md)).

**Fix.** The others are put off to the end of their host's queue, and no longer fail at once. By then the samples have shown where a gap ends, and the 448 before each such end are asked for. So are the last 448 of the track. A run that holds no sample can be found only by asking for every segment, which is what the sampling is there to avoid.

**Cost.** A track that is wholly missing takes 448 more requests. A new holder does not know where the gaps ended.

**Test.** `TestTheSegmentsBehindALongGapInAFilmAreSaved` in `internal/partition`. What is left is [a limit](../../docs/limits.md#crawls-that-end-early).
