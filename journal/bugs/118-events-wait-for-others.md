# 118. Events wait behind refused ones, a leader without the web, or a Crawl-delay

Status: mended

**Found by** an independent check of the known issues.

**Showed as** events that came minutes late, or never.

**Cause.** Each refused crawl got a minute of patience, and its events filled the part of the backlog that is in the ledger. Only the leader made requests. The delay bound every receiver.

**Fix.** A refused crawl is set aside at once, and up to 25,000 of such events do not count towards that part. After a request without an answer, the next goes by way of another coordinator. We did not hand the lead over instead, since one tenant's receiver could then move it. The delay binds only what looks like a bystander.

**Cost.** Each refused crawl still costs the others a second.

**Test.** `TestEventsWaitNeitherForOthersNorForTheLeaderNorForACrawlDelay` in `internal/coordinator/courier`, and that of 117.
