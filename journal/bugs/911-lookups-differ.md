# 911. Lookups differ from pywb's

Status: mended

**Found by** independent checks of the clients and of the standards.

**Showed as** `news?*` matching `newsletter`, no files under a crawl's new name for two seconds, and other keys than `cdxj-indexer`'s for some POSTs.

**Cause.** A key drops a final question mark. The list of files did not allow for labels that the catalog lacks. Fractions kept their text, and types were compared whole.

**Fix.** The mark is put back, relabelled crawls are read from their records, fractions are written as in Python, and types go by their start.

**Cost.** Such POSTs in earlier archives keep their old keys, which a public link tries next.

**Test.** `TestAPrefixKeepsItsFinalQuestionMark` in `internal/archive/cdx`, `TestAQueryIsWrittenAsInPython` in `internal/crawl/post`, and `TestWASAPIHasAllThatWasImportedUnderItsPresentName` in `internal/faulttest`.
