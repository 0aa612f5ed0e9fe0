# 106. A late release publishes a signed-in crawl again

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a signed-in page that was public after its release had been taken back.

**Cause.** Both routes ignored the key, and the Go client sent none.

**Fix.** As for 105, and the client sends one.

**Test.** `TestNoRepeatUndoesALaterChange` in `internal/coordinator/server`.
