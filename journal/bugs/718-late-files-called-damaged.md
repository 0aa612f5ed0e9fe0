# 718. A list speaks of damage when files are only late

Status: mended

**Found by** the recorded check, as a breach of its row 20 in six runs of seven.

**Showed as** a 503 on the last page of a WASAPI list, which named damage among three possible causes.

**Cause.** One message served for both, though the list knows which it has met.

**Fix.** It names the one that holds.

**Cost.** None.

**Test.** `TestTheLastPageOfAListThatLackedUnsealedFilesComesOnceTheyAreSealed` in `internal/faulttest`.
