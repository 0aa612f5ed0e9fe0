# 903. A download replaces a good archive, or is cut short

Status: mended

**Found by** an independent check of the clients.

**Showed as** one page in place of a good archive, a corrupt WARC from a link with originals, and 4 of 60 MB behind nginx, each with exit code 0.

**Cause.** The command replaced its output whatever had become of the crawl. The link named no version. In HTTP/1.0, a close ends a body.

**Fix.** An unfinished crawl is put beside another archive, links with originals have a version, and a cut HTTP/1.0 answer ends in a reset, without the closing alert of TLS.

**Cost.** None.

**Test.** `TestAnUnsuccessfulCrawlReplacesOnlyItsOwnBeginning` in `internal/cli`, `TestAnAnswerInHTTP10EndsPlainlyOnlyIfItIsWhole` in `internal/coordinator/server`, and `TestAnImportsOutputsHaveTheOriginalsOfItsRevisits` in `internal/faulttest`.
