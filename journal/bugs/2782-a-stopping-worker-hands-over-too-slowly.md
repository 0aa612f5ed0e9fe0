# 2782. A worker with hundreds of crawls cannot hand them over in time

Status: mended

**Found by** an independent check of [297](../297-steady-crawls-and-lines.md). The release of format 13 has it too.

**Showed as** a worker with 600 crawls that took 15 s to obey SIGTERM, and then logged `giving up the partition` for 478 of them. They were recovered as after a crash, so their uncommitted pages had to be fetched again.

**Cause.** A hand-over makes two commits that come alone: one names the standby, and one releases the partition. Each also renewed the lease. A lane's batch writes a key only once, and comes every 50 ms. So a worker could hand over ten crawls a second.

**Fix.** Those two commits renew no lease. No worker relied on that, since its permit counts only from its own renewals. The same worker now holds nothing after 1.5 s.

**Cost.** Releases that were decided together did not see each other's choice of worker, until [2821](2821-hand-overs-overfill-a-worker.md) was mended. Most go to their standbys, which are drawn at random: the three other workers ended with 822, 798 and 783 crawls.

**Test.** `TestAWorkerHandsOverManyCrawlsAtOnceAndTheyAreSpread` in `internal/ledger`.
