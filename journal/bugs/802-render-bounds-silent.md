# 802. The renderer's bounds and blind spots are silent

Status: mended

**Found by** an independent check of capture.

**Showed as** links that were missing after 5 s of CPU, a file of 20 MiB, 2,000 URLs or 10,000 links, and on pages that `render: auto` passes over.

**Cause.** These bounds drop content and return no reason. Frames are read only through their parent.

**Fix.** Every bound sets `Result.Cut`, which the renderer logs and the crawl turns into `render_incomplete`. A page now gets the 10 s and the 32 MiB that the manual names, and 100,000 links. Pictures no longer use up its scripts' URLs, and a page that is still computing is run on.
Each frame that its parent cannot read is searched in its own context. Any missing picture has a stand-in, and a missing font or film brings another round. A page with status 404 is rendered if it is blank.
`render: auto` also samples each value of a data attribute that a class's scripts have read, for up to 16 values. It remains a sample: a script that goes by a page's text or address can still be passed over.

**Cost.** A hostile page can take 15 s of CPU in place of 10. A page of over 50 screens warns even if it had no more to load.

**Test.** `bounds_test.go` in `internal/renderer/browser`. `TestACrawlHasWhatAScriptAddsOrElseWarns` and `TestAutoRendersThePagesWhoseDataTellsACommonScriptToLoadMore` in `internal/renderer`.
