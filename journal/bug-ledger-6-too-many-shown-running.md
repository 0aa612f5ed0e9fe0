# ledger 6: more crawls were shown as running than max_running allows

**How it showed.** The check of the promises saw seven of a tenant's crawls running where two may, while the witness was behind. The sites never saw too many.

**Cause.** A crawl gave up its place when it finished in the ledger, but is shown as running until the store has witnessed that.

**Fix.** It keeps its place until then (`State.hiddenStops`), with its tenant and in the cluster.

**Test.** `TestACrawlKeepsItsPlaceUntilItIsShownAsFinished`.

**Cost.** A queued crawl starts one upload of the witness later.
