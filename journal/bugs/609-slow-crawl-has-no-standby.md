# 609. A slow crawl has no standby

Status: mended

**Found by** an independent check of the known defects.

**Showed as** crawls that stood still for the whole outage.

**Cause.** Only a commit asks for a standby, and a crawl that rests makes none.

**Fix.** A holder whose commits have not asked for a standby 2 s after one is due asks by a commit that has nothing else, as a hand-over does.

**Cost.** One more write to the ledger for each holding of a resting crawl.

**Test.** `TestACrawlThatRestsGetsAStandby` in `internal/faulttest`.
