# 906. Sound imported records are passed over

Status: mended

**Found by** independent checks of the clients and of the standards.

**Showed as** no captures from a WACZ of WACZs, a WARC without its last request, a capture lost to a folded field, and the answer to a POST filed as the page.

**Cause.** Only a ZIP's own WARCs were read. A run of an archive had to end with a capture. Fields were read by the line, with only their first value, and a request was paired only with its neighbour.

**Fix.** WACZs within a ZIP are read, stored or compressed, and ARC files and deeper ZIPs are warned of. A file's last entry counts the records after it in `Trailing`.
Moving those before the capture would have needed no new field, but `cdxj-indexer` pairs only in the order that `WARC-Concurrent-To` names. Fields are unfolded, and requests are paired within 64 records.

**Cost.** A step of an import may have 64 captures more. Existing imports are not indexed again.

**Test.** `TestAFileIsReadAlikeHoweverItIsPackedAndFromAnyCursor` and `TestAPostIsPairedHoweverTheStandardLetsItsRecordsLie` in `internal/worker/importer`, and `TestAnImportsWARCHasWhatFollowsItsLastCapture` in `internal/faulttest`.
