# 5124. Parts and repeats publish what one import withholds

Status: partly mended
Still wrong: A part that ends before its siblings have been made is public until a sibling with a sign of signing in ends. It stays public if its record has left the ledger by then. Lists that were imported before format 15 are not marked.

**Found by** an independent check of the clients.

**Showed as** 2 of 8 pages of a signed-in crawl in public with `--parts 4`, and 138,540 of 150,000 captures after a cancel and a repeat.

**Cause.** Each import judged only by the records that it read itself.

**Fix.** The imports of one list are withheld together ([460](../460-withholding-a-list.md)).

**Cost.** A part's captures are public only once all parts have ended. Its record stays in the ledger until then.

**Test.** `TestThePartsOfAListAreWithheldTogether` and `TestAPartThatEndedBeforeTheOtherWasMadeIsWithheldWithIt` and `TestARepeatOfAWithheldImportIsWithheld` in `internal/faulttest`. `TestAPartThatHasLeftTheLedgerIsWithheldWithALaterOne` shows what is left, and is marked as a known bug.
