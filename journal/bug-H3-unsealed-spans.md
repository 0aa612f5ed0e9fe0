# H3: half an hour of ordinary crawling took a worker beyond its memory

**How it showed.** A worker of 256 MiB ran 350 crawls with default settings, of the 352 that it admits. Each had a site of its own, and saved a page a second.
The worker passed 256 MiB after 18 minutes, and peaked at 349 after 31, when the crawls were first sealed. The workloads of [the earlier fix](bug-H3-memory-in-bytes.md) had lasted for minutes.

**Cause.** A holder remembers each unsealed span, since every checkpoint repeats them. A polite crawl gets one with each commit, and so has 1,800 when it is sealed.
As messages they took 273 bytes each, or nearly all of the 512 KiB that a worker reckons for a crawl, and no budget counted them. The limit of 50,000 held for each crawl, but nothing bounded the sum.

**Fix.**

- The holder keeps its spans in a compact encoding, of about 27 bytes each, which is never stored or sent (`partition/spans.go`).
  It decodes them only for a checkpoint, and when some have been sealed. The copies that repacking makes wait in a second list until the next checkpoint.
- They count in `frontier.Pool`, so frontiers make room for them.
- If sealing stands still until they take half of that pool, crawls with over 4,000 spans wait, and show the limit `sealing`. Sealing is due at 2,000, so that stops no crawl whose sealing keeps up.

With this fix and that for [a crowd of frontiers](bug-H3-memory-in-bytes.md), the same workload peaked at 223 MiB in 33 minutes. The two runs were made side by side, and we did not run either fix alone.

**Tests.** `TestUnsealedSpansTakeLittleMemoryAndCountInThePool` and `TestCrawlsWaitForSealingOnceAllTheirSpansTakeTooMuchMemory` fail without the fix.
`TestASpanListGivesBackEveryFieldOfItsSpans` also fails if a span gets a field that the encoding lacks. `TestACommitThatIsAnsweredLateLeavesNoChargeForSpans` guards the pool's count.

**Cost.** Each checkpoint decodes the list, and other commits no longer copy it. Neither was timed. No format changed.

**A bug of this fix.** Damaged spans counted among the 4,000. Sealing cannot take those away, so a crawl with more of them waited for as long as its neighbours' spans filled half of the pool, where it had gone on up to 50,000.
They no longer count there: `TestDamagedSpansDoNotMakeACrawlWaitBecauseOfOthersSpans`. They are still charged to the pool, and only the limit of 50,000 for each crawl bounds them.

**Checked independently.** That found the bug above, and no lost or doubled page. A checkpoint applies the same copies in the same order as a reader of the log, so it names the same packs as before.
About 550 runs of the fault tests with new seeds found no breach, 25 of them with minutes of repacking, and the workload `faults` passed. The planted bug in which a checkpoint forgets the copies is the same mistake in the new code, and was caught after four runs.
Frontiers make room for spans only out of what they have beyond their fair parts, so the two together can exceed the pool (`TestFrontiersAndSpansTogetherKeepWithinThePool`, expected to fail). The half-hour workload was not repeated.
The fix for damaged spans was checked by reading, and by repeating its test, which found nothing.
