# H11: a worker whose clock is far off stalled its crawls on S3

**How it showed.** S3 refuses every request of a machine whose clock is 15 minutes off. Such a worker kept its crawls, and saved nothing.

**The fix** was made with [the health report](25-one-health-report.md): the leader takes the crawls of a worker whose store fails while the others' does not. The worker's log now also names the clock as the reason.

**Test.** `TestCrawlsLeaveAWorkerWhoseClockTheStoreRefuses`.

**A new bucket just after a Ceph host has died** is still something that Ceph may not make until it has recovered. Only a new cluster asks for one now ([L3](bug-L3-whatever-answers-as-the-store.md)),
before it has accepted any crawl. It logs "waiting for the store, to claim it", and tries again until that succeeds.

**The cost.** None.

**Checked independently.** A gateway that was killed goes on watching Ceph's control objects for 30 s, and a new bucket waits for it. So the first test on a restarted Ceph timed out, in two tries of two.
`scripts/ceph.sh start` now waits until the old gateway is forgotten. `.ci/run` was not exposed, since each of its Cephs is new.
