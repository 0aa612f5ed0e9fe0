# 376. Damage to a lent embed shows on no crawl

Status: mended

**Found by** following a lead from an independent check of pruning.

**Showed as** a deleted run that lent a picture and was never thinned, while nothing warned that its file was damaged.

**Cause.** Thinning told nobody of the damage that stopped it. And a crawl's sources were only those in its head, so damage did not spread along loans, and `verify` did not follow them.

**Fix.** Thinning reports damage like any reader, so a replica mends it. Lenders count as sources. The run stays whole until its file is restored, or its borrower deleted.

**Cost.** An import lends all its files, so damage to any of them shows on the imports that borrow from it.

**Test.** `TestDamageToALentEmbedShowsOnTheRunThatBorrowsIt` in `internal/faulttest`.
