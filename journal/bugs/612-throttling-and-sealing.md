# 612. MinIO's throttling stalls saving, and sealing sticks to a bad worker

Status: open
Still wrong: A MinIO that answers 429 all but stops saving, and a worker without the store delays sealing for minutes.

**Found by** independent checks of the stores and of the record of requests.

**Showed as** counts that stood still, and finished crawls that stayed unsealed.

**Cause.** `IsThrottled` knows only `SlowDown`. Jobs go by CPU load alone.

**Fix.** None has been tried yet.
