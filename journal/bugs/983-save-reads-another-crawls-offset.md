# 983. `fairshare save` reads another crawl's offset in its own WARC

Status: mended

**Found by** an independent check of the fix of 931.

**Showed as** a wait of two minutes and no link for a sound page, in `save --dedup-against collection A B`, if A's redirect was saved before and leads to no page.

**Cause.** A crawl's `/cdx` also lists the originals of its revisits, with offsets in their own crawls' files. `Client.CapturesOf` took those for the crawl's own.

**Fix.** It keeps only the lines whose `filename` is this crawl's.

**Cost.** None.

**Test.** `TestSaveGivesALinkOnlyToWhatEndsAtItsOwnPage` in `internal/cli`.
