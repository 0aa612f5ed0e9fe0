# 942. One wrong `Content-Length` ends a plain WARC's import

Status: mended

**Found by** an independent check of the clients, as a lead.

**Showed as** 5 of 100 captures, and a warning, from a file in which one length was a byte short.

**Cause.** Without gzip's members, only the length says where the next record begins.

**Fix.** If no record begins there, one is looked for within 128 bytes either way. The record with the wrong length is left out, with a warning.

**Cost.** A greater error still ends the file, as the manual says, since a wider search would let a page forge records.

**Test.** `TestABrokenFileKeepsWhatIsSoundAndSaysWhereItBroke` in `internal/worker/importer`.
