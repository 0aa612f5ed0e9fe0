# 940. Imported POSTs of over 32 KiB answer 404

Status: mended

**Found by** an independent check of the clients, as a lead.

**Showed as** a POST of 100 KB of JSON that was filed without its query.

**Cause.** The import made the key from the first 32 KiB of the body, and replay from all of it.

**Fix.** Both take `post.MaxKeyedBytes`, which is 256 KiB.

**Cost.** A longer body is still not replayed.

**Test.** `TestAPostIsPairedHoweverTheStandardLetsItsRecordsLie` in `internal/worker/importer`.
