# 2050. Advice that did not work in a watch, or for a live playlist

Status: mended

**Found by** an independent check, which followed each warning's advice in a plain crawl and in a crawl with `only_new` ([entry 192](../192-every-warnings-advice-is-tested.md)).

**Showed as** a watch that warned `nofollow`, `headers_not_sent`, `session_not_sent` or `session_ended`. With the advised setting, the next run neither got the missing pages nor warned. Also, `live_stream` advised `fetch_timeout_ms`, which does nothing for a live playlist.

**Cause.** A crawl with `only_new` skips a page that its collection has, whichever settings the page was saved with. The warning belongs to the skipped page, so the warning disappears too.

**Fix.** Under `only_new`, advice to crawl again adds that the new crawl must run once without `only_new`. The advice of `live_stream` says that no setting gets a playlist's later segments. What a watch fetches has not changed.

**Tests.** The `watch` cases of `TestAUserWhoFollowsAWarningsAdviceGetsThePage`, and `TestALivePlaylistYieldsOnlyTheSegmentsThatItListsAndTheAdviceSaysSo`, in `internal/faulttest`.
