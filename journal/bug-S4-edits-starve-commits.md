# S4: a tenant that edited its own crawls stopped others' commits

**How it showed.** While one tenant renamed six running crawls without pause, another's crawls on the same worker saved nothing for 25 s.
The same edits could hold up others' admission, the queue, and the adoption of a dead worker's crawls.

**Cause.** Those are decided many crawls at a time, in one transaction that depends on the head of each. One head that kept changing failed all of it, again and again.

**Fix.** After two conflicts, each crawl gets a transaction of its own (`ledger/contention.go`). A commit that meets four more is handed back
with `again`, so that the others' answer does not wait, and its worker sends it alone. In admission, a tenant whose batch meets conflicts gets a line of its own until that is empty.

**Tests.** `TestACrawlThatIsEditedWithoutPauseHoldsUpNoOthersCommit` and `TestACrawlThatIsEditedWithoutPauseHoldsUpNoOthersStart` in `internal/ledger`,
and `TestACommitThatIsHandedBackIsSentAgainAlone` in `worker/ship`.

**Cost.** Nothing without conflicts. Beside such a tenant a commit takes about 100 ms longer. `CommitResult` has a new field.

**Checked independently.** The diff was read, and the resend's test failed with the resend taken out.
