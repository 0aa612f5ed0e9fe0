# 254. A released run lacks the embeds that it left to a withheld one

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** 404 for the style sheet and the pictures of a released, signed-in `only_new` run.

**Cause.** Only the release of the crawl that has a capture was asked for.

**Fix.** A withheld crawl's embed is shown if the needs of a released, ended crawl of that collection cover it. That is worked out for each request, so it ends at once with a withdrawal, a move or a deletion. Needs that format 8 has widened do not count. What a later run has fetched for an earlier one's page was fetched with the later one's session, and waits for that one's release.

**Cost.** A lookup that meets a retired, withheld crawl's embeds reads the catalog once for that crawl.

**Test.** `TestAReleasedRunShowsExactlyTheEmbedsThatItHasLeftToAWithheldOne` in `internal/faulttest`.
