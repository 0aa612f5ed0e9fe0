# 4704. PDFs and long texts take a worker far beyond its memory

Status: partly mended

**Found by** an independent check of crashes and bulkheads.

**Showed as** three PDFs of 300 KB taking a worker with `--memory 512MiB` to 1,900 MiB, and `unread_pages` not counting them. Merging 400 texts of 1 MB for three tenants took it to 646 MiB.

**Cause.** PDFium's memory was a slice on the child's heap, so each growth left a copy as garbage. Four instances could each have 256 MiB, and the worker did not know the child's size. A merge's step was 256 rows and a scan read 32 blocks ahead, whatever their sizes.

**Fix.** An instance's memory is mapped, and grows in place up to a quarter of `--memory`. Only one instance at a time has over 32 MiB. A PDF that runs out counts as unread. The worker takes the child's size off its crawls' memory and off its heap. Steps and reads also end at a number of bytes. See [journal 443](../443-bytes-and-not-items.md).

**Still open.** Compiling PDFium takes 320 to 400 MiB for some seconds, each time the child starts. 246 MiB of that is the compiler's live heap, even with one thread. A compiled module that came with the program would end that.

**Cost.** A worker of under 1 GiB reads fewer of the largest PDFs whole. A large PDF may wait for other tenants' large ones, for up to 30 s of CPU each.

**Test.** `TestOnlyOneInstanceAtATimeIsLargeAndNonePassesItsLimit` in `internal/web/pdftext`, `TestCrawlsAndTheHeapLeaveAChildProcessItsMemory` in `internal/worker`, and `TestAMergeOfLargeRowsHoldsFewOfThem` in `internal/archive/index`. `TestTheChildFitsASmallWorker` shows what is open.
