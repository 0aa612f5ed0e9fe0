# 4302. A download link opens a later collection of the same name

Status: mended

**Found by** an independent check of collections.

**Showed as** the link of a deleted collection that gave all of a new private one.

**Cause.** The signature covered the path, which has only the name.

**Fix.** The signature has the collection's id. `Finder.Collection` refuses every link that lacks that id, so a later route cannot forget it. All other signed paths have a crawl's id, and a replay link already signed its collection's.

**Cost.** Collections' links from before the upgrade end, at most 15 minutes early.

**Test.** `TestADownloadLinkDoesNotOpenALaterCollectionOfItsName` in `internal/coordinator/public`.
