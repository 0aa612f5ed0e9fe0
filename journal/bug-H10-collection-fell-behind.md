# H10: garbage collection could stop on a busy store

**How it showed.** At the design target collection stopped, and the store filled. [The likely cause](18-scale.md#the-collector-had-to-list-everything-before-it-deleted-anything) was mended then. A review found two more ways to fall behind for good.

**The causes.** A pass reads every running crawl's log, and keeps all generations that an unread log may name. Among thousands of reads from a busy store some always fail, so one failure in fifty stopped all deleting.
And `store.Yielding` judged deletes by the quickest read. A delete that always takes 50 ms longer looked like a queue, so deletes went one at a time.

**The fix.** A log is tried five times in a pass, unless it is damaged. Reads and deletes are timed apart, and a speed that lasts [is learnt](bug-H5-sealing-began-again-for-ever.md).

**Tests.** `TestGarbageIsCollectedAlthoughSomeReadsOfEachPassFail` and `TestYieldingKeepsUpWithAStoreThatIsOnlyUneven`.

**On real processes,** 12 workers and a folder store, on four cores that other tests used too, ran 12,123 crawls in 20 minutes at 441 pages a second, with `--seal-age=2m` and a rack lost for a minute.
From the second minute on the store had 1,822 to 2,354 packs, without a trend, and 8 a minute and a half after the load stopped. Every crawl ended, and the audit passed; it did not judge shares. The design target itself has not been run again.

**The cost.** None on a store that is well. Collection has since [stopped depending on listings](87-commits-name-their-objects.md).

**Checked independently.** With five tries, single failures leave no log unread, and the storm in `upkeep_test.go` found the planted bug "unread logs protect no pack" in none of 20 seeds.
Half of its failures now last for 2 s, and it finds that in 14. The other half still fail once, so a second try that succeeds is among its faults too.

## On Ceph, with more load than the cores could carry
**Collection kept up for 20 minutes at 1,272 pages a second, and every crawl ended. The audit failed on the giants' shares, and on nothing else.** That rate is a 44th of the one at which collection stopped, so H10 is still not shown to be gone at the design target.

This independent run was made once, at ffef108. Ceph (one host, one copy), 3 coordinators, 32 workers, the sites and the clients shared seven cores of a busy machine. The nodes' folders were in memory.
About 1,050 crawls ran at a time. After ten minutes a rack of 8 workers was killed, and it returned on empty disks two minutes later. Pages had 2 KB, to spare the disk, and `--seal-age` was 2 minutes, so that the packs could level off within the run.

    eval "$(CEPH_BYTES=$((20<<30)) scripts/ceph.sh start)"
    go run ./lab/cmd/lab run design-target --seed 9020 --store 's3://h10?endpoint=http://127.0.0.1:6840' \
        --set duration=20m --set settle=3m --set cluster.workers=32 --set tenants.count=64 --set watch.sample=1 \
        --set 'cluster.env=[GOMAXPROCS=2]' --set 'cluster.flags=[--seal-age=2m]' \
        --set 'groups.*.site.kb=2' --set 'groups.*.site.links=10' \
        --set groups.giant.count=8 --set groups.giant.site.slow_ms=1000..1400 \
        --set groups.steady.count=1000 --set groups.steady.delay_ms=2000..4000 \
        --set groups.small.per_minute=270 --set groups.popular.per_minute=30 --set groups.popular.sites=50 \
        --set faults.0.at=10m --set faults.0.for=2m

The load asked for about 2,000 pages a second, and got them until sealing began. From then on the cores were about 85% busy, half of the measured CPU was Ceph's, and Ceph failed some reads and uploads. About 80 objects a second were written under `data/`.
We listed that prefix every 30 s. It holds the garbage, and also the packs and frontiers that are still needed.

| minute | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 | 22 | 23.5 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| objects | 4,663 | 14,472 | 12,627 | 11,011 | 12,088 | 10,581 | 11,141 | 12,703 | 13,474 | 12,221 | 1,442 | 0 |
| MB | 550 | 449 | 410 | 413 | 507 | 524 | 558 | 703 | 780 | 529 | 65 | 0 |

- **The number of objects had no trend.** From the fourth minute to the twentieth it was 8,777 to 15,667, with a mean of 12,106 in the first half of that time and 11,685 in the second. None was left three minutes after the last crawl had ended.
- **Their bytes were less level,** with means of 452 and 609 MB. While Ceph was at its slowest, and our listing took up to 24 s, the objects older than five minutes rose from 12 to 1,107, and the bytes to 824 MB. Half a minute after that count there were 23, and 517 MB.
  We did not tell garbage from pages that waited to be sealed. Seven passes logged that they took long, 31 to 52 s, and each deleted 1,666 to 4,828 objects.
- **All 5,773 finite crawls finished,** and the 1,008 endless ones ended when they were cancelled. All 6,781 archives, with 1,559,335 pages, were checked, and none had a page lost, doubled or wrong. The rack's crawls saved again within 9.1 s, by polls 5 s apart.
- **Six of the eight giants missed their share, and the worst got 5.2% of it in five minutes.** Only 55% of the slots were busy, and the giants' rates had little to do with their weights.
  A second run of this load showed the same, and [traced it to the open bug of workers that are short of CPU](bug-P1-shares.md#how-low-a-giant-falls-when-cpu-is-short).

Two trials of under three minutes came first, to choose the load. One, with 80 workers and 3,000 crawls, saved about 1,500 pages a second, and was stopped before its audit. The other saved 2,800 for 80 s, before sealing by age began, and was too short to judge shares.
