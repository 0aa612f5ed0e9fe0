# 5125. A withheld crawl becomes public by way of its collection's download

Status: partly mended
Still wrong: A download from before format 15 has no such mark, so its import is not withheld.

**Found by** an independent check of the clients.

**Showed as** its pages in public, after an import of that download.

**Cause.** The signs of signing in can be in the requests alone, and the download has none.

**Fix.** The download's `warcinfo` has `Fairshare-Signed-In` if any of its captures is from a signed-in crawl. A release does not count, as for a crawl's own download.

**Cost.** One such capture withholds the whole import. The plan reads the record of each crawl that is older than its collection.

**Test.** `TestAnImportOfADownloadIsWithheldIfThatHasAWithheldCapture` in `internal/faulttest`. `TestAnImportOfAnOlderDownloadIsWithheldIfThatHasAWithheldCapture` shows what is left, and is marked as a known bug.
