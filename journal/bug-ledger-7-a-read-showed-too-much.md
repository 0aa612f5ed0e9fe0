# ledger 7: a read showed a change that old disks then undid

**How it showed.** A status showed a crawl as suspended, or under its new name, while the change itself still waited for the store. All coordinators then returned on old disks, and the crawl was as before.

**Cause.** Only the answer to the change waited for the witness.

**Fix.** A status or a list that shows such a change waits as that answer does (`Server.confirmShown`).

**Test.** `TestAReadShowsNoChangeThatTheStoreIsAboutToWitness` in `internal/faulttest`.

**Cost.** Such a read takes up to one upload longer, and under a second if the store has just gone away.
