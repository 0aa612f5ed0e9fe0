# 914. Each imported revisit reads all others of its URL

Status: mended

**Found by** an independent check of collections.

**Showed as** 503 for the dates and `/cdx` of a page with 3,649 imported revisits, and 17 s for its collection's front page, once a later version was blocked. 059d430 answers them.

**Cause.** The search for an original walks from the revisit's date through the URL's rows. Since the fix for 208, public lists search once for each revisit.

**Fix.** Once a search has been long, its request reads the URL's rows once more, and keeps a directory of the possible originals. Later searches begin where they can find something. Downloads, loans and checks do the same. Remembering answers by digest would have left revisits slow whose digests differ.

**Cost.** Up to 16 MiB for a request that meets such a URL. Beyond about 100,000 full captures of one URL there is no directory.

**Test.** `directory_test.go` in `internal/archive/collection`.
