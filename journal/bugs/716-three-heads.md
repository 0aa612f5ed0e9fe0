# 716. One passing 502 costs a site six more requests

Status: mended

**Found by** the strict recorded check, on seed 590801.

**Showed as** three HEADs and three reads of robots.txt in a second, after one passing 502.

**Cause.** Visits that had begun before the failure went on being served. Each made the host forget its tests, although it could not end the trouble. That was read from the site's record, and a script of the host's machine repeats it.

**Fix.** While a host is in trouble, only a probe's page allows another test.

**Test.** `TestVisitsThatBeganBeforeAFailureCallForNoFurtherTests` in `internal/partition/trouble`. The strict check has not been run again on that seed.
