# review 3: the warning of damage named no object

**How it showed.** Only a crawl's first 100 gaps name their object, which keeps its head small, and the warning `damaged` had the first gap's as its example.
Once the operator had restored those, the warning stayed, and its example was empty.

**The fix.** If a try to seal a gap fails while no gap has a name, it reports the damaged object, and the ledger notes that in the gap (`nameGap` in `ledger/rules/output.go`).
The warning takes the first gap that has a name. Until that try, which comes within about a minute, the example says so.

**Test.** `TestAnObjectIsNamedForAsLongAsAnyIsDamaged` in `coordinator/upkeep`.

**The cost.** One more write of the head for each such name.

**Checked independently,** by review of late and repeated requests, and by undoing the fix, which fails the test.
