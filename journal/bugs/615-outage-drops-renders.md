# 615. An outage of the store uses up the wait for a renderer

Status: mended

**Found by** an independent check of rendering among faults.

**Showed as** crawls that finished with 6 to 10 of 39 URLs and `not_rendered`, after the store or the ledger's copy had been away for longer than `embed_wait_s`.

**Cause.** A holder knew of an outage only by its own failed calls. One that only awaits renders makes none, and none ever shows that the ledger's copy is behind.

**Fix.** While calls to renderers fail, the holder reads its own archive before each control, as a renderer would. Its clocks stand still for as long as it cannot. The renderer's word is not taken, since one that alone lacks the store would then hold crawls for ever.

**Cost.** Two small calls for each control. `max_seconds` stands still too.

**Test.** `TestNoRenderIsLostToAnOutageOfOursThatOutlastsEveryPatience` in `internal/faulttest`.
