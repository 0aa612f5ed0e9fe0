# 2041. Some packed imports wait for other tenants

Status: open
Still wrong: Files whose zstd or xz window has 8 to 128 MiB wait behind other tenants' such files.

**Found by** the work on [imports](../187-imports-read-what-libraries-hold.md), by reading. It was not run.

**Cause.** Large windows take turns, to bound a worker's memory.

**Fix.** None was attempted.

**Test.** There is none yet.
