# 612. MinIO's throttling stalls saving, and sealing sticks to a bad worker

Status: mended

**Found by** independent checks of the stores and of the record of requests.

**Showed as** counts that stood still, and finished crawls that stayed unsealed.

**Cause.** `IsThrottled` knows only `SlowDown`. Jobs go by CPU load alone.

**Fix.** Any 429 is throttling. A barred worker loses its jobs of sealing, and gets no more.

**Cost.** A worker that is barred for its disk or the web seals nothing either.

**Test.** `TestAStoreThatThrottlesAThirdOfAllRequestsFailsNoCall` in `internal/store`, and `TestABarredWorkerLosesItsJobAndGetsNoOther` in `internal/coordinator/upkeep`.
