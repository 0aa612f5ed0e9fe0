# 264. A block misses a space that is written as a plus, or matches nothing

Status: mended

**Found by** an independent check of the clients.

**Showed as** a block of `?name=John%20Doe` that left `?name=John+Doe` public, and a confirmed block of `/court/*.pdf` that covered nothing.

**Cause.** The index's key tells the two spellings apart. A `*` in the middle was taken for itself.

**Fix.** Blocks compare queries with a plus as a space. A URL with such a `*`, other than within a word, is refused unless `match` is given, since some real URLs have one. The check also found that a block of `/#/story/1` covers the page under all its routes, and not its data. That is as meant, and the manual now says so.

**Cost.** A block of `?q=a+b` also covers `?q=a%2Bb`.

**Test.** `TestABlockReachesEachSpellingOfASpaceInAQuery` and `TestABlockWithAWildcardInItsMiddleIsRefused` in `internal/coordinator/public`.
