# 672. At a limit, a lifted exclusion brings back no embeds

Status: open
Still wrong: If `exclude` is lifted when a crawl has reached `max_bytes` or `max_seconds`, or is about to, its saved pages stay without the embeds that were excluded.

**Found by** an independent check that recorded clients' calls.

**Showed as** one of 1,838 crawls. It finished at `max_bytes` without two of its seed's pictures, a second after their exclusion was lifted.

**Cause.** By reading: these limits end the search of saved pages (`awaitsRereads`), since no link would be followed. But they stop no embeds, and only that search finds the excluded ones.

**Fix.** None was attempted. [667](667-embed-behind-a-saved-redirect.md) needs such readings too.

**Test.** `TestAnEmbedThatIsNoLongerExcludedIsFetchedEvenAtALimit` in `internal/faulttest` is expected to fail. Under a limit that it does not reach, the picture is fetched.
