# 2041. Some packed imports are called broken, or wait for other tenants

Status: open
Still wrong: Dozens of WACZ files in one compressed tar should reach the bound on unpacking, and be called broken. Files whose zstd or xz window has 8 to 128 MiB wait behind other tenants' such files.

**Found by** the work on [imports](../187-imports-read-what-libraries-hold.md), by reading. Neither was run.

**Cause.** Every layer counts its output against 100 times the file's size. Large windows take turns, to bound a worker's memory.

**Fix.** None was attempted.

**Test.** There is none yet.
