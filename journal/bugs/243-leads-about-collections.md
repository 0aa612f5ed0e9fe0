# 243. Leads about collections

Status: mended

**Found by** reading the code, and single observations.

**Showed as** seven leads. Three were real and still open: a running crawl read a new collection with the name of its deleted one, and skipped pages that it would never replay from. `/cdx` silently dropped captures if one second of a URL had over 4 MiB of lines. `fairshare save` printed a link without its `#/route`. The other four were mended with their kinds: a download that outlasts a move with 204, a curator's race with publication with 110, crossing moves with 206, and an empty `dedup_against` with 210.

**Cause.** Workers asked for a collection by its name alone. A part of an answer could only end between two keys. The link was made from the capture's URL.

**Fix.** A worker names its crawl, which must be in that collection. A part can end within a key. The link gets the seed's route.

**Cost.** Such a second is read once for each part.

**Test.** `TestARunningCrawlDoesNotReadANewCollectionWithTheNameOfItsOwn` in `internal/faulttest`, `TestALookupGivesAllCapturesOfOneSecondHoweverLongTheirLines` in `internal/archive/collection`, `TestSavePrintsALinkOrSaysWhyItCannot` in `internal/cli`, and `TestADownloadEndsWhenItsCrawlLeaves` in `internal/coordinator/public`.
