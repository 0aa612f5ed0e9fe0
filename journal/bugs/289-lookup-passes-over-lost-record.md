# 289. A lookup leaves out a crawl whose record is lost

Status: open
Still wrong: While a crawl's record under `ended/` is lost, its collection's lookups can leave its captures out without an error. The alert `ArchiveDamaged` fires.

**Found by** an independent check of the operator's tools.

**Showed as** one of a URL's two captures, with status 200.

**Cause.** A crawl that is in none of the collection's tables yet is read through its record. One that cannot be read is passed over.

**Fix.** None. Failing would close the whole collection, also to the public and to its watches, until the operator has acted. The decisions that could lose data no longer trust such an answer ([381](381-lost-import-lends-nothing.md)).

**Cost.** None.

**Test.** `TestALookupGivesNoPartOfItsAnswerWhileARecordIsLost` in `internal/faulttest` is expected to fail.
