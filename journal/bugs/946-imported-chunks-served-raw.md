# 946. Imported bodies with untidy chunks are served with their framing

Status: mended

**Found by** an independent check of the fixes for imports.

**Showed as** size lines within a file, if its first chunk had over 128 KiB and an extension or a bare line feed, or a short body lacked its last chunk or had junk after it. Also, gzip under the name deflate lost its coding, and a 304 with its original's `ETag` but another `Last-Modified` answered 404.

**Cause.** Since 904 only a plain size line was believed before 16 bytes of chunks had been seen to end. Since 905 all validators had to agree.

**Fix.** A long first chunk that might be a table's first line is read on, through up to five chunks. A short body is chunked if a chunk ends where it says, its lines end as HTTP's do, and it is more than numbers. Gzip is called gzip. An `ETag` outranks `Last-Modified`, as in RFC 9110, 13.2.2.

**Cost.** Those first chunks are read twice for a replay. A body under 16 bytes that has both bare line feeds and no proper end cannot be told from text, and is served as it is.

**Test.** `TestAnotherProgramsChunksNeedNotBeTidy` and `TestAnotherProgramsGzipIsCalledSoUnderDeflate` in `internal/web/fetch`, and the case `touched` in `internal/faulttest/importoutputs_test.go`.
