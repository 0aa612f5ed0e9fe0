# 4404. Refusals with an unusual status are saved as pages, at full speed

Status: mended

**Found by** an independent check of capture.

**Showed as** 14 of 20 pages saved as a 430 or a 406, without a warning.

**Cause.** The warnings, the retry and the pace each listed the statuses that refuse. All others counted as dead links.

**Fix.** `crawl/status.go` lists the two harmless errors, 404 and 410. Any other warns and is open to a retry, and one that is no server error slows the crawl as a 403 does. Treating 430 as 429 was tried first. A shop that goes on refusing then holds its crawl for `host_patience_s`, an hour, and the user gets no archive meanwhile.

**Cost.** A site whose links answer 400 or 405 now gets a warning, and a slower crawl. A 401 only warns.

**Test.** `TestWarningsSayWhatIsMissing` and `TestAForbiddenPageIsSavedAndEndsItsVisit`.
