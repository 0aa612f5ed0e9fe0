# 2041. Some packed imports wait for other tenants, or are called broken

Status: mended

**Showed as** this. Files whose zstd or xz window has 8 to 128 MiB wait behind other tenants' such files. A ZIP in LZMA or Deflate64 is called broken. About a hundred WACZs of WACZs in one compressed tar should reach the bound on unpacking.

**Found by** the work on [imports](../187-imports-read-what-libraries-hold.md), and an independent check. The wait and the bound are known only from reading.

**Cause.** Large windows take turns, to bound a worker's memory. Those two kinds of ZIP have no decoder. Every layer counts its output against 100 times the file's size.

**Fix.** [Those ZIPs are read, and the tar takes two passes](../203-zips-and-windows.md). The wait for a wide window bounds a worker's memory, and is [a limit](../../docs/limits.md#tenants-and-strangers).

**Test.** `TestAZIPInAnyCommonMethodIsRead` and `TestACompressedTarOfManyWACZsOfWACZsIsRead` in `internal/worker/importer`.
