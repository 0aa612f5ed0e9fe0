# 672. At a limit, a lifted exclusion brings back no embeds

Status: mended

**Found by** an independent check that recorded clients' calls.

**Showed as** one of 1,838 crawls. It finished at `max_bytes` without two of its seed's pictures, a second after their exclusion was lifted.

**Cause.** By reading: these limits end the search of saved pages (`awaitsRereads`), since no link would be followed. But they stop no embeds, and only that search finds the excluded ones.

**Fix.** Saved pages are read again at a limit too ([entry 166](../166-limits-stop-only-links.md)).

**Test.** `TestAnEmbedThatIsNoLongerExcludedIsFetchedEvenAtALimit` in `internal/faulttest`.
