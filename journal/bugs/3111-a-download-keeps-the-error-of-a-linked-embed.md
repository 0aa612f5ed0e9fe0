# 3111. A collection's download keeps the error of an embed that was first met as a link

Status: partly mended
Still wrong: If the embed's URL is not named like a file, the WACZ's index has the error beside the later capture.

**Found by** an independent check of sites, by reading.

**Showed as** a picture's 404 in the index of the collection's WACZ, although a later crawl had saved the picture. A viewer takes the capture that is nearest in time, so the earlier page lacks the picture.

**Cause.** A record keeps only the first way to its URL. The collection's own replay sees that a page asks for the file ([3038](3038-a-patched-picture-stayed-missing.md)), but an index is written before anyone asks.

**Fix.** The index treats a URL that is named like a file as an embed, as the list of missing files does. To mend the rest, the download would have to read every page for its embeds.

**Cost.** The index also lacks the 404 of a linked document that was saved later. The WARC keeps that record.

**Test.** `TestACollectionsDownloadReplaysThePatchOfAPictureThatWasFirstMetAsALink`, in `internal/faulttest`. It also shows what is left.
