# 4803. A collection's download has no version

Status: mended

**Found by** an independent check of the clients.

**Showed as** a WACZ that wget had joined from two files, and as `collection download` that never began while crawls kept ending.

**Cause.** Each request took the collection's crawls as they were then. So a link stood for changing bytes, and each poll after a 202 began a new plan. An import's originals and text had the same fault.

**Fix.** Links, 202s and `Content-Location` name an edition of the collection: see [432](../432-editions-of-a-collection.md).

**Cost.** A link is refused once any of its collection's crawls has left, or any block has changed, even if its own captures are the same. An import's download with originals reads the list of the collection's crawls.

**Test.** `TestADownloadThatRestsOnACollectionIsResumedAsItWasOrRefused` in `internal/coordinator/public`, `TestADownloadKeepsToTheEditionThatIsBeingPreparedWhileThatCanBeMade` in `internal/api/client`, and `TestAnImportsWARCBeginsBeforeItsOriginalsAreFoundAndCanBeContinued` in `internal/faulttest`.
