# 242. What a search has not read, and who pays for reading

## The problem
A search could say "no hits, nothing unindexed" about a saved word in five ways: the crawl was running, it was in no collection, its page had been skipped, its PDF was too large, or a busy worker had cut its PDF short. And the process that reads PDFs was charged to nobody.

## Two kinds of missing words
What may yet be indexed counts in `unindexed_crawls`, and stays a gap that the leader tries again. That is so for damage, which a replica can repair. What will never be read counts in `unread_pages`. One count for both would never reach zero, and programs wait for that.

Nothing counts a tenant's crawls in no collection, and most lie in the catalog. So a search lists the newest 100, and goes on to 2,000 only if it has no hits.

## A page that kills workers
[221](221-a-page-that-kills-the-indexer.md) spent three workers to find such a page, and a new leader forgot it. Keeping the suspicion in the ledger would have added a kind of key, and still cost three. Now the careful job reads each page in the process that reads PDFs. So the page costs the one worker that met it first, and then only that process. A leader that takes over in the seconds before the portion is stored loses one more.

No real page is known that kills the scanner, so no test shows the whole of this. Simulated workers have no such process, and still take the way of 221.

## Paying for PDFs
The process reports each PDF's CPU time, and the job pays that at the worker's scheduler and brake. The job holds no seat meanwhile, since a seat would keep other tenants from a core for 30 s. Memory is charged by an estimate from the PDF's size. Charging the whole 256 MiB would take half of a default worker from its crawls for every leaflet.

With one worker and four PDFs of one tenant that each take over 30 s, another tenant's PDF was searchable 0.3 s after its crawl. Forty threads of the first tenant's queries changed nothing in that. That is one run on a crowded machine.

## A crash of the race detector
The search tests in one process crash with `-race`, in `runtime.(*timer).maybeRunChan`. Go 1.26 keeps one context of the detector for all timers of a simulated clock, and two threads then use it at once. That is no fault of these tests. `lab/cmd/suite` runs all such tests with `-cpu 1` for this reason.

## Tests that were replaced
- `TestACrawlInNoCollectionIsNotIndexed` wanted no unindexed crawls. It now wants one, with the reason.
- `TestSearchesShowNoHiddenWordAndMissNoVisibleOneAmongFaults` took `GET /v1/search` for complete at no unindexed crawls. It now wants exactly the model's crawls in no collection.

## An independent check of two earlier changes to tests
- That fault test allows a hit twice across a cursor only while crawls are unindexed. It still checks each such hit against what may be shown, so it is as strict about leaks.
- `leaveImports` expects format 12 to have read its ARC. That release does read ARC files, and the check for older formats is unchanged.
