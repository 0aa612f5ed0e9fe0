# 5100. A URL is fetched and saved twice in one crawl

Status: mended

**Found by** an independent check of crawling under load.

**Showed as** two copies of a picture. A limit had failed its link, the user had added it as a seed, and a later page embedded it.

**Cause.** A dropped link leaves a mark that sends an embed of its URL on to the next key. The seed returned under a key of its own, so both were admitted.

**Fix.** An added seed follows those marks too, so it meets the embed under one key.

**Cost.** Such a seed is tried at once, and no longer when all else is done. So raise the limit before you add the seed, or add it again.

**Test.** `TestADroppedLinkThatIsAddedAsASeedAndThenEmbeddedIsFetchedOnce` in `internal/faulttest`.
