# 633. One wrong answer of the resolver ends a crawl

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 118 of 200 pages.

**Cause.** A refused address is final for each URL, and is cached for 30 s.

**Fix.** At a site that has answered the crawl, a refused address is trouble of the host, like a name that vanishes. It is still never dialled.

**Cost.** A site that moves to a private address for good holds its crawl for `host_patience_s`.

**Test.** `TestARefusedAddressCostsNoPageOfASiteThatHasAnswered` in `internal/partition`. The case of a private address in `TestWarningsSayWhatIsMissing` had robots.txt served from the address that was refused, and now refuses both.
