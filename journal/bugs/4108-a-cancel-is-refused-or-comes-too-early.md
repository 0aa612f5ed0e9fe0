# 4108. A cancel is refused on a slow store, or is confirmed too early

Status: mended

**Found by** two independent checks that recorded clients' calls among faults.

**Showed as** a busy crawl that could be neither read nor stopped while the store was slow, and as a new crawl that began to fetch after its cancel had got 200.

**Cause.** A crawl remembered its last 32 heads, and the backup then announced an older one. And a worker that did not hold a crawl yet said that it obeyed the cancel, although the assignment was on its way.

**Fix.** A crawl remembers the heads that are being uploaded ([400](../400-committed-marks.md)). A worker remembers for a minute each version that it was asked to obey, and a holder that begins with an older one waits.

**Cost.** None.

**Test.** `TestABusyCrawlIsShownWhileTheStoreIsSlow` in `internal/ledger/backup`, and `TestAnAssignmentThatArrivesAfterAConfirmedChangeBeginsNoRequest` in `internal/worker/hold`.
