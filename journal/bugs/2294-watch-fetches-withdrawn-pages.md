# 2294. A watch fetches the pages of a deleted crawl that it had never found

Status: mended

**Showed as:** After a crawl with other seeds is deleted, a watch saves that crawl's pages in its own scope, although no page of the watch links to them.

**Found by** an independent check.

**Cause.** The backlog takes back every page of a crawl that leaves ([205](../205-a-backlog-takes-pages-back.md)). Nothing records which of them a run has skipped.

**Fix.** The backlog takes no pages back. No release had this fault.

**Test.** `TestAWatchDoesNotFetchWithdrawnPagesThatItNeverFound` in `internal/faulttest`.
