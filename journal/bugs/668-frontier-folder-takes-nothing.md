# 668. Crawls stay on a worker whose frontier folder cannot be written

Status: mended

**Found by** an independent check of faults of the disk.

**Showed as** large crawls that stood still for 200 s, beside workers that were well.

**Cause.** The frontier reported the failure, but the worker probed only its folder for large responses, and so called its disk well again every two seconds.

**Fix.** It probes both folders.

**Cost.** A probe writes 8 MiB more.

**Test.** `TestADiskFailsForAsLongAsOneOfTheWorkersFoldersTakesNothing` in `internal/worker/health`.
