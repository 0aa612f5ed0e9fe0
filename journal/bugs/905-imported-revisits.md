# 905. Imported revisits replay wrongly

Status: mended

**Found by** an independent check of the clients.

**Showed as** 404 for a revisit of a POST's answer and for an older Heritrix's "not modified", version 1 under the date of a 304 for version 2, and outputs without the text or the originals of revisits.

**Cause.** An original was looked for under one key, by a digest that could be the revisit's own, and without comparing validators. Outputs knew only our own revisits.

**Fix.** `OriginalOf` also searches the URL's keys that have a method, and reads `ETag` and `Last-Modified` from the records of up to four earlier and four later versions.
An output of an import that needs originals first looks all of them up in the collection. Its tag has a digest of what was found, and the originals of other crawls are merged into its index, since they may have other URLs.

**Cost.** Such an output begins only after a pass through the index. With more than about 80,000 originals in other crawls, `originals` gets 409. A 304 without its version is still listed, and its link answers 404.
Heritrix's empty revisits in earlier imports keep their digest until they are imported again.

**Test.** `TestAnImportedRevisitReplaysItsOwnVersionOrNothing` and `TestAnImportsOutputsHaveTheOriginalsOfItsRevisits` in `internal/faulttest`.
