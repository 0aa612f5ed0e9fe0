# 5104. An added seed is never asked for

Status: mended

**Found by** an independent check of crawling under load.

**Showed as** a crawl that took a seed with a 200 and finished without it. The URL had failed before, and had been added once while a limit or an exclusion stopped it.

**Cause.** A second try's key is named after the record of the failure, so that two additions fetch the URL once. A limit or an exclusion dropped that try without a record, and so used the key up.

**Fix.** Such a try is set aside, and returns under a new key when an exclusion is lifted or a failed URL is added again. A key for each addition would have saved the URL twice. A record of the dropped try would have raced with the next addition.

**Cost.** Adding a failed URL reviews all that is set aside, once for each call. A try that its limit still stops counts as failed again.

**Test.** `TestASeedThatIsAddedBeforeAndAfterAnObstacleIsLiftedIsSavedOnce` in `internal/partition`.
