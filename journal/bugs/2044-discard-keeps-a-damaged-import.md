# 2044. A damaged import keeps its room despite --discard

Status: open
Still wrong: `--discard` does not free a damaged import while another import in its collection lacks originals.

**Found by** the work on [deleting](../170-unknown-means-keep.md).

**Cause.** A damaged import may have any missing original. Deleting an import whose record is lost always needs `--discard`, so that flag cannot also mean that other imports' pages may go.

**Fix.** None was attempted.

**Test.** `TestADamagedImportThatIsDiscardedGoesBesideAnImportThatNeverHadItsOriginals` in `internal/faulttest` is expected to fail. It loses the import's record, and then follows the advice to delete the other import.
