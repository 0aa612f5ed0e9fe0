# e2e 4: a planted bug did not act if the crawls started late

**How it showed.** With every start delayed until 2 or 3 s after its worker's, the audit found nothing wrong with the program that commits links apart from their page. `TestAuditCatchesPlantedBugs` fails then.

**The cause** was in the planted bug. It put a page's links into the next commit. Only the first 24 pages of each site have new links, so only a fault in a crawl's first seconds lost any.
The freeze at 1.5 s had to come after a crawl's first commit, and the kill at 9.5 s found only leaves.

**The fix.** The links of all pages after the first 20 now wait until the queue is empty, which takes 12 s or more. So the kill finds them uncommitted. The workload and the assertion stay.
Holding back one early page's links was tried first. It lost nothing in 4 runs of 4, since later pages link back to earlier ones.

**What shows it.** With starts delayed until 0, 2, 3 and 4 s, the audit's "nothing lost" failed each time. Without the faults, the same program passed the audit.

**The cost** is none.

**Checked independently.** The test is as strict as before. In 3 runs of 3 the audit found 240 breaches of "nothing lost", where the old planted bug caused 460 and 480, and the program without a bug passed.
With the audit made blind to missing pages, the test failed. Without the faults the audit found nothing, so it is still the crash that loses the links.
