# H10: garbage collection could stop on a busy store

**How it showed.** At the design target collection stopped, and the store filled. [The likely cause](18-scale.md#the-collector-had-to-list-everything-before-it-deleted-anything) was mended then. A review found two more ways to fall behind for good.

**The causes.** A pass reads every running crawl's log, and keeps all generations that an unread log may name. Among thousands of reads from a busy store some always fail, so one failure in fifty stopped all deleting.
And `store.Yielding` judged deletes by the quickest read. A delete that always takes 50 ms longer looked like a queue, so deletes went one at a time.

**The fix.** A log is tried five times in a pass, unless it is damaged. Reads and deletes are timed apart, and a speed that lasts [is learnt](bug-H5-sealing-began-again-for-ever.md).

**Tests.** `TestGarbageIsCollectedAlthoughSomeReadsOfEachPassFail` and `TestYieldingKeepsUpWithAStoreThatIsOnlyUneven`.

**On real processes,** 12 workers and a folder store, on four cores that other tests used too, ran 12,123 crawls in 20 minutes at 441 pages a second, with `--seal-age=2m` and a rack lost for a minute.
From the second minute on the store had 1,822 to 2,354 packs, without a trend, and 8 a minute and a half after the load stopped. Every crawl ended, and the audit passed; it did not judge shares. The design target itself has not been run again.

**The cost.** None on a store that is well.

**Checked independently.** With five tries, single failures leave no log unread, and the storm in `upkeep_test.go` found the planted bug "unread logs protect no pack" in none of 20 seeds.
Half of its failures now last for 2 s, and it finds that in 14. The other half still fail once, so a second try that succeeds is among its faults too.
