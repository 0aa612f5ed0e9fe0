# 1994. Playlists, buckets' listings and tours of panoramas are saved without their files

Status: mended

**Found by** an independent check.

**Shows as** missing files and no warning. The same goes for a site's document that only another site's viewer shows, and for `data-srcset` on a `div`.

**Cause.** Nothing read those formats.

**Fix.** `web/links` and `web/tiles` read them.

**Test.** `TestFilesThatOnlyListsAndViewersNameAreFound` in `internal/web/links`.
