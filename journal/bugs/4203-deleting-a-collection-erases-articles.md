# 4203. Deleting a collection erases its pruned runs' articles

Status: mended

**Found by** an independent check of what a library does with its archives.

**Showed as** a command that said "Its crawls stay", after which the only copies of older articles were gone.

**Cause.** A pruned run lived only as long as its collection, and could be neither listed nor moved.

**Fix.** Such runs can be listed, moved and erased, and the deletion gets 409 unless it says `erase_pruned`: see [420](../420-nothing-is-erased-for-a-likeness.md).

**Cost.** A program that deletes such a collection must add the parameter.

**Test.** `TestACollectionWithPrunedRunsIsDeletedOnlyOnceTheyAreMovedOrErased` and the other tests of `prunedruns_test.go` in `internal/faulttest`.
