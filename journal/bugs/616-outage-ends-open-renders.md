# 616. An outage of the uplink ends the renders that wait for a file

Status: mended

**Found by** an independent check of rendering among faults.

**Showed as** crawls with 10 to 19 of 39 URLs and `render_incomplete`, after an outage that was longer than `host_patience_s`.

**Cause.** A page waits that long for a file, by a clock of its own from which outages were not taken.

**Fix.** They are taken from it where they are from the crawl's other clocks.

**Cost.** None.

**Test.** `TestAPageGoesOnWaitingForItsFileThroughAnOutageOfOurs` in `internal/partition`.
