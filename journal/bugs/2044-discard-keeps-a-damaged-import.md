# 2044. A damaged import keeps its room despite --discard

Status: mended

**Showed as** this. `--discard` does not free a damaged import while another import in its collection lacks originals.

**Found by** the work on [deleting](../170-unknown-means-keep.md).

**Cause.** A damaged import may have any missing original. Deleting an import whose record is lost always needs `--discard`, so that flag cannot also mean that other imports' pages may go.

**Fix.** A second `--discard` gives up the originals that other imports are only assumed to have in a crawl whose record is lost. The first still keeps them. The crawl's hold gives that advice.

**Test.** `TestADamagedImportThatIsDiscardedTwiceGoesBesideAnImportThatNeverHadItsOriginals` in `internal/faulttest`.
