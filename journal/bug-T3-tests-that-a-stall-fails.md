# T3: tests that failed by chance

**One 503 was fatal.** When the disk stalled or the cores were swamped, a coordinator answered 503, as it should, and many clauses of `lab/e2e` failed at once.
- Helpers that only wait for something (`job.until`, `job.saves`, `job.sealed`, and the reads of `TestPoison`) now ask again after a well-formed 503, through `user.poll`. Every other call still fails on one.
- The stalls were mostly of the tests' own making. The package now links the program once, and not thirty times beside running clusters. Planted bugs compile at a low priority.
- `.ci/run` builds everything first, and keeps the tests' files in memory if there is enough. It then runs three lanes, each on cores of its own and with its own Ceph: the clusters of `lab/e2e`,
  the other tests on a real clock, and the simulations. On fewer than 32 cores the lanes take turns.

**`TestContractOfSharing/turns by weight`** once counted 308 of 1,024 requests where 204 to 307 were allowed. In 32 runs on two swamped cores the count was 221 to 281, and the same crawl's part of the host's *time*
was 248 to 281. The gate divides time, in turns of up to 32 requests, and the window held only eight of that crawl's turns. The test now watches 3,072 requests, and allows 15% rather than 20%.

**`TestPollsArePacedAndOtherReadsAreNot`** failed in 6 of 31,000 runs, because a barrier that had been asked for was still to come. It now waits for that.

**`TestSlowCrawlsKeepTheirPagesThroughMinutesOfRepacking`** reported a lost page for 3 of 300 new seeds. It had grown a site below a page that is not HTML, so no link led there. That page now stays a leaf.

**The tests of `internal/ledger/member`** twice ended with status 1 and no output. An etcd that gives up ends its process, and its log was discarded. Errors of an etcd within a test now go to standard error, and that [showed the cause](bug-tests-3-a-child-holds-the-log.md).

**`TestDamagedArchiveNeverLooksWhole`** suspended a crawl and then damaged its packs. A suspended crawl is sealed at once, so on a slow machine the download came from a sound file, and was rightly whole. The test now keeps the crawl from being sealed.

**`wasapi-client`** failed wherever `TMPDIR` had a longer name than `/tmp`, since the path of its socket grew too long. It now gets a short one.

**`TestLostAnswersMakeOneCrawl`** counted three lost answers, and not two, in 2 of 8 runs in which its process was stopped again and again. A call that takes over half a second is rightly begun at the next coordinator too.
The test's sound coordinator now answers only after two losses. That the next call goes straight to it is checked on a simulated clock, by `TestACallGoesWhereTheLastSucceeded`.

**The cost** is half a minute more for one clause, which runs beside the others.

**Checked independently.** `TestLostAnswersMakeOneCrawl` passed 40 times, and fails if each try has a new key. `TestACallGoesWhereTheLastSucceeded` passed 1,000 times, and fails if the client forgets who answered. Together they are as strict as the old test.
