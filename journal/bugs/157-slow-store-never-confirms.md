# 157. A slow store never confirms some changes

Status: mended

**Found by** an independent check of the API and the ledger.

**Showed as** a cancel, added seeds and the 404 of a `DELETE` that still got 503 after 94 s of repeats, at 3 s for each call to the store.

**Cause.** Their repeats waited for the newest change of anyone, which such a store never has in time.

**Fix.** A repeated cancel or addition of seeds waits only for its crawl's record, and a refusal for the note of its key.

**Cost.** None.

**Test.** `TestEveryRepeatIsConfirmedByAStoreThatIsAlwaysBehind` in `internal/faulttest`.
