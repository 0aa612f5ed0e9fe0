# 715. Rests are too short

Status: mended

**Found by** an independent check.

**Showed as** rests can be too short on a starved worker, with real round trips, and in imports by WASAPI.

**Cause.** Coordinators that returned on old disks trusted an inventory that a starved worker's long lease had outlived. A connection's first request had the handshake's round trip taken off its time, though it may have travelled faster. Imports did not ask the gate.

**Fix.** After a restart with a starved lease, every host waits until each lease is heard or has ended. Nothing is taken off a connection's first request. The run on separate machines that showed those rests was not repeated, so that cause is a reading. An import takes a turn for each request and redirect, passes on `Retry-After`, and is cut like any download.

**Cost.** Such a restart can hold crawls up for 9 s. A connection's first rest is longer by three round trips, within the delay. Imports of one server wait for each other, and a file may be begun again for another crawl's sake or when the worker's lease lapses.

**Test.** `TestOldDisksGiveAwayNoHostThatAStarvedWorkerIsAsking` and `TestImportsOfOneServerTakeTurns` in `internal/faulttest`, and `TestASlowHandshakeShortensNoRest` in `internal/web/fetch`.
