# 375. The last page of a WASAPI list gets 503 for ever

Status: mended

**Found by** the recorded check, in one run of ten.

**Showed as** a page that got 503 for 450 s, long after the faults had ended. Its client asked again, as a 503 tells it to.

**Cause.** A list that lacks files ends in a link that fails. The link said so itself, and nothing looked whether the files had come since.

**Fix.** That link looks again. If the files were only late, the list goes on where it had stopped, or a minute earlier if the number of files before that place has changed. If they were damaged, it begins anew once the crawl is sound or deleted.

**Cost.** The rest of such a list can repeat files.

**Test.** `TestTheLastPageOfAListThatLackedUnsealedFilesComesOnceTheyAreSealed` and `TestTheLastPageOfAListThatLackedDamagedFilesComesOnceTheyAreMended` in `internal/faulttest`.
