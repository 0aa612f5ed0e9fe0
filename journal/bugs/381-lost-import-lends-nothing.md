# 381. An import that is lost for a while is taken to have no originals

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** the loss of ten revisits' originals, also from the replica, when their import was deleted while the store lacked its folder or its record. Meanwhile a download with originals passed for whole without them, and went on doing so after the repair.

**Cause.** A collection's lookups pass over a crawl that is lost, so that it cannot close the collection. Loans and downloads took that for an answer. A deletion without a record did not know that the crawl was an import, and the first look at its loans forgot them.

**Fix.** A reader says whether it has passed over a crawl. A lost import lends to every import of its collection that has a revisit. A download, or the search for a moved import's lenders, fails if an original is missing and a crawl was passed over.

**Cost.** Such an import is kept until those others go, even if they need nothing of it.

**Test.** `TestAnImportThatIsDeletedWhileItIsLostStillLendsItsOriginals` and `TestAnImportsDownloadFailsWhileItsOriginalsAreLost` in `internal/faulttest`.
