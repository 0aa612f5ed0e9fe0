# 201. A bad capture counts as good

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** an article whose only real capture `keep_days` deleted in favour of a bot filter's page, a parked domain, or a capture that was known to be lost. `only_new` never asked for such an article again.

**Cause.** Each place judged captures by a rule of its own, and none asked whether a crawl was damaged.

**Fix.** `index.Worth` is the one order of captures ([133](../133-keeping-and-showing.md)). Pruning keeps a URL's first version, since no rule can tell a parked domain from a page, and counts on no damaged crawl ([270](270-pruning-trusts-a-guess.md) has it keep more). `only_new` asks the ledger for each crawl's damage, and fetches a page again whose title is that of a notice, or a picture that came as HTML. The first fix looked only at the mark in the store, which `verify` does not write. Having the leader write that mark failed too: it outlasted a repair from the replica.

**Cost.** Each URL keeps one more capture. A run makes one more call for each crawl that it relies on. A real page with a title like "Sign in" is fetched nine times. A notice under an ordinary title still passes for the page in `only_new`, as `docs/limits.md` says of any page with status 200.

**Test.** `TestKeepDaysTakesNoLastRealCapture`, `TestAnArticleIsFetchedAgainOnceItsCaptureIsKnownToBeLost`, `TestANoticeInPlaceOfAPageIsAskedForAgainButNotForEver` and the model in `model_test.go`, all in `internal/faulttest`.
