# 904. Imported bodies are cut or mislabelled

Status: mended

**Found by** independent checks of the clients and of the known issues.

**Showed as** 1 of a subtitle file's 41 bytes, JSON that was labelled `br` and was not, and a third of a segmented film, each with status 200.

**Cause.** Whether a program had saved a body without its chunks or coding was guessed from 32 bytes. A first segment was indexed as a capture.

**Fix.** `web/fetch/undone.go` tries to read up to 128 KiB as the head says, also for titles and text. A segmented capture is warned of and not indexed, and one that an earlier release has indexed answers 404.
Segments are not joined: by the standard they are meant for records that span files, and a capture's place in the index is one run of one archive.

**Cost.** Replaying an imported body in Brotli or deflate unpacks its start. A body that is cut within its first chunk, in a record that does not say so, is served with its size line.

**Test.** `TestAnotherProgramsBodyIsReadWithOrWithoutItsChunks` and `TestAnotherProgramsBodyKeepsOnlyACodingThatItHas` in `internal/web/fetch`, and `TestABrokenFileKeepsWhatIsSoundAndSaysWhereItBroke` in `internal/worker/importer`.
