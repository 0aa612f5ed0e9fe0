# 952. The dashboard waits 15 s on a frozen coordinator

Status: mended

**Found by** an independent check of the clients.

**Showed as** a click on *Suspend* that took 15.7 s behind a balancer, and one that was given up after 30 s.

**Cause.** Each call was one request with a time-out of 15 s.

**Fix.** A call is made again beside the first after half a second of silence, or after 5 s if it is slow by nature, up to three times. Uploads of files are not.

**Cost.** A lone coordinator that is slow gets a call up to three times.

**Test.** `TestAChangeDoesNotWaitForASilentCoordinator` in `internal/coordinator/dashboard`.
