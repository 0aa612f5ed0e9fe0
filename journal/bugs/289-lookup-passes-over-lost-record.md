# 289. A lookup leaves out a crawl whose record is lost

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** one of a URL's two captures, with status 200.

**Cause.** A crawl that is in none of the collection's tables yet is read through its record. One that cannot be read is passed over.

**Fix.** Such a crawl stays among a lookup's parts, as one without a record. Every list then answers 503, and the API's names the crawl. Public links still serve other crawls' captures. They answer 503 where they would say that a page is not archived, or lead from the lost crawl's time to another. So does an imported revisit whose original is not found while any crawl is passed over. The decisions that could lose data are [381](381-lost-import-lends-nothing.md).

A crawl that has left the collection, and of which that has only embeds, closes no list, since deleting it would not open them again.

**Cost.** The collection's lists, and its public front page, are closed until the record is restored or the crawl deleted. A replica restores it within seconds.

**Test.** `TestALookupGivesNoPartOfItsAnswerWhileARecordIsLost` in `internal/faulttest`.
