# H5: sealing began again for ever on a store whose reads are uneven

**How it showed.** Four reads in five took 150 ms. A finished crawl with 700 spans was never sealed: each job ended after a minute, and the next began from the start.

**The cause.** One quick read made `store.Yielding` take all others for a queue, for the life of the process, so it made one read at a time. A job's time ignored the number of reads.
A file of over 16 MiB is read while it is uploaded, so many slow reads would also have stalled the upload.

**The fix.** A job ends only when it has read nothing for a minute. After two failures in a row the leader asks for smaller files, down to 8 MiB, which are read before their upload begins. They grow back with each success.
If a quarter of its calls stay slow for 90 s, `Yielding` takes that speed as usual for a quarter of an hour. We first tried the mean in place of the quickest call, but a node's own queue raised that, and urgent calls waited longer.

**Tests.** `TestAJobEndsOnlyIfItStandsStill`, `TestFilesShrinkWhileSealingKeepsFailingAndGrowBack`, `TestASafeFileDoesNotJoinManyReadsToALargeRecord` and `TestYieldingKeepsUpWithAStoreThatIsOnlyUneven`.

**The cost.** A few smaller files after an outage of the store. On a store that stays overloaded for minutes, upkeep takes a larger part than before.

**Checked independently,** by review, and by undoing the watchdog, the shrinking and the learning in turn, each of which fails its test.
