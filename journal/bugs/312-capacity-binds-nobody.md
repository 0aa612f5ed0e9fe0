# 312. `--store-capacity` binds nobody, and old crawls are not charged

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** tenants that stored 190% to 300% of the capacity, and one that showed 12,820 bytes for 793,921 after an upgrade from format 2.

**Cause.** A tenant's equal part grew with what is stored, which is meant for a folder's estimate. Format 2 kept no sum of retired bytes.

**Fix.** A capacity that the operator gives is divided at 90%. That alone would let two tenants store 135%, so once it is reached each may have only an equal part of the last tenth. After an upgrade the leader adds up the catalog once, which also mends clusters that an earlier release has upgraded from format 2.

**Cost.** One pass over the catalog's index. Together tenants can still pass the capacity by a tenth, so that the largest cannot stop the smallest.

**Test.** `TestTenantsTogetherStoreLittleMoreThanACapacityThatIsGiven` in `internal/ledger/rules`, and `TestCrawlsThatAnOlderReleaseDidNotChargeAreChargedOnce` in `internal/coordinator/upkeep`.
