# 34. Millions of seeds, and limits for each host

A national crawl starts from millions of hosts, and some of them never end. This file tells where a crawl keeps so many seeds and the scope that they define, and how it
counts what it has saved of each host. The rules as users see them are in the manual, under [Seeds](../docs/crawling.md#seeds) and
[Limits](../docs/crawling.md#limits). The code is `store/seedlist`, `frontier/lists.go` and `partition/limits.go`.

## The problem, and how we knew
A request held about 40,000 seeds. They lay in the ledger, and every worker that fetched for the crawl built a map of them. When we tried a national crawl in pieces, as 260 crawls of 45,000 hosts each,
workers died 14 times, other tenants' crawls took up to 24 s to start, and a coordinator grew to 5.8 GiB. Nothing bounded one host either, so a single calendar could take all of a crawl's time.

## Where the scope lies
The seeds themselves are easy: they are read once, in order, so they lie in the store as gzipped parts, and a crawl commits the number of the next one. The scope is the hard part. Every link must be
checked against all the seeds, by whichever worker has parsed its page. We weighed these on paper, and built only the last.

| | |
|---|---|
| Each URL is in the scope of its own seed only, as in Browsertrix | It needs no table at all. But a page of one seed's host that only another seed's host links to would be lost, and a crawl of 1,001 seeds would mean something else than one of 1,000 |
| A filter or a sorted table of hashes, sent to each borrower | 5 to 8 bytes a seed is 50 to 80 MB for ten million, for each such crawl on each worker. A filter small enough to fit lets whole foreign sites in |
| A sorted index beside the list, read by range | The coordinator has to sort ten million keys for each kind of scope, and each link to another host costs a read from the store. Redirected and added seeds need a second mechanism |
| **The scope's keys lie in the frontier's seen-set** | The sieve already answers "have we this key?" in sorted batches, within a budget, through crashes |

So the sieve admits each seed together with its key, such as its host, which is stored like a URL that is done. A worker that cannot judge a link marks it as *unchecked*, and the sieve looks for its keys before it
looks for the URL. Most links need no such check: if a seed covers a page, it covers all that the page would as a seed, which for the scope `host` is every link within the site.

Unchecked links bypass the two caches that drop repeated links. Otherwise a link that was refused would hide the same URL when it came as an embed, or after a redirect had brought its host into scope.

A link cannot be judged until all the seeds are in. Putting undecided links back at the end of the backlog would check millions of them again in each batch, so **links wait until the list is read**.
The crawl has millions of seeds to fetch meanwhile. Its first seed is kept in the ledger, so its first request reads nothing from the store, and a crawl of up to 1,000 seeds is as it was.

Adding seeds stores a list too, and then names it in the crawl's record. That raises the crawl's version, and the ledger already refuses to finish a crawl on an older one. So the race with the finish needed no new rule.

## Where a host's usage lies
The counts must be exact after any crash, for a million hosts, and `PATCH` must be able to set a limit once a trap has been noticed. So they are always kept. A map in the checkpoint would be tens of megabytes,
and a fourth tree would need its own reads. Instead the host's record in the frontier, which says which of its URLs are pending, got two more numbers. It is read whenever the host enters the window, and
committed with the pages that it counts. A link is lent only if the host would have room for it after all that is on loan there.

For bytes that means allowing for the largest body, so a host with `max_bytes_per_host` mostly has one link open at a time. An estimate from the pages so far would be faster, but one large file would break it.

## What it achieves
All runs are real processes, with workers of one core and 512 MiB. **Only one pair had a quiet machine**: the VMs have 8 cores and other work on them, and the large machine had a load of 40 to 60 on 32 cores.

| `lab run national`: 5 million seeds on as many hosts | |
|---|---|
| upload, gzipped | 5.0 s |
| from the POST to the first request | 28 ms |
| reading the list, while fetching on all free slots | 116 s on a VM and 178 s on the large machine. On a busier VM it had read 3.7 million after 220 s |
| reading alone (`BenchmarkReadList`, 1.5 million) | 7.3 µs of CPU a seed, and 78,000 a second |
| peak memory of any worker, and of a coordinator | 281 and 306 MiB |
| resuming after a kill, with 0.6 to 6.1 million URLs | 42, 905, 977 and 983 ms, in at most 103 reads and 1.6 MB |
| the same with a delay of 0 in place of 1 s, at a million seeds | 17, 28 and 75 ms. So the rest of that second is politeness |
| neighbours' worst share in five minutes | 96.2% and 97.4% |

| its neighbours, without faults | start p50 | start p99 | stretch p99 | the VM's load |
|---|---|---|---|---|
| 4 workers on a quiet VM, with it | 9 ms | **188 ms** | 0.87 | 3 |
| without it | 7 ms | 21 ms | 0.87 | 1 |
| 4 workers on a busy VM, with it | 23 ms | 138 ms | 0.87 | 37 |
| without it | 11 ms | 47 ms | 0.87 | 17 |
| beside an ordinary giant of 2,000 hosts | 10 ms | 36 ms | 0.87 | 10 |
| 8 workers, with it | 42 ms | 638 ms | 0.98 | 8 |
| without it | 37 ms | 211 ms | 0.97 | up to 61 |

Stretch is within 10%. **Start p99 is not: on the quiet VM it is nine times as long**, though far within 2 s. There the slowest hundredth waited 229 ms for the coordinator's answer at the median, and 256 ms at most,
which looks like one stall and not like a steady load.

**The stall was the upload of the list**, and not the gate, which we had suspected too. Every slow start lay within its five seconds. The workload gives coordinators one core, and while Go has something to run, it looks at
the network only every 10 to 20 ms. A start needs many messages, and each waited that long. Workers already had the cure, so parsing a list now yields to the same `Poller`. Sleeping between lines would have made uploads
several times slower. The upload takes as long as before, within a second.

These are side by side, with 4 workers for two minutes, on a machine of 32 cores whose load was about 100:

| seed | start during the upload: the worst median of any 2 s | start p50 / p99 of the whole run |
|---|---|---|
| 11: before, now, without the crawl | 380, 200, 140 ms | 27 / 569, 27 / 410, 21 / 350 ms |
| 12 | 663, 30, 34 ms | 71 / 742, 59 / 412, 45 / 480 ms |
| 13 | 154, 34, 18 ms | 26 / 239, 27 / 208, 22 / 136 ms |

In a shorter run, at a load of 70, p99 was 56 ms, where it had been 275. **We cannot show the aim of 10%**: the machine's own stalls set p99 in these runs, and the median is still a quarter higher beside the crawl.
That is 5 to 14 ms, and we have not looked into it. The crawl keeps all slots full, and one worker's core busy with its seeds.

On a quiet VM of 8 cores, with seeds 41 to 43 in turn, start p99 was 41, 28 and 29 ms beside the crawl, and 20, 19 and 16 ms without it. Stretch at p99 was 0.97, 0.97 and 0.96, against 0.96. So starts still miss the aim of 10%, by 7 to 19 ms.

    lab run national --seed 11 --set duration=120s --set 'faults=[]' --set cluster.workers=4    # and with --set groups.national.count=0

| `lab run endless-hosts` | |
|---|---|
| two crawls of 20,000 hosts, a thousand of them endless; one limits pages, the other bytes; holders and leaders killed | 392,942 pages. No host passed its limit, none stopped short of it, every page has its image, and both ended |
| a million hosts with a limit of 2 pages, and the holder killed and wiped five times | exactly 2,000,000 pages in 321 s, with 32,370 fetched again; workers at most 231 MiB |
| 300 seeded storms: lists, seeds that race the finish, and limits | all pass |

The 260 crawls of 45,000 hosts (`lab run attacks --set only=seed-hosts --set tenants.attacker=lifted`) now kill no worker. Workers reach 303 MiB and the coordinator 668 MiB, and others' crawls start in 163 ms at p99.
With a new tenant's limits the figures are 285 MiB, **1,276 MiB** and 88 ms. The others' worst share was 92.9% and 91.0%, which keeps the promise of 90% but **misses that workload's own bar of 95%**.
The VM was overloaded both times, and we have not looked for another cause, nor for what the coordinator held.

## How far `discovered` trails, and `max_frontier`
The backlog was bounded in links, at up to 8 million, so a slow sieve could be a minute behind, and the crawl passed `max_frontier` by 10%. Now the backlog may hold what the sieve does in 5 s, going by its last
batch. And a crawl lends no more pages than could bring it to `max_frontier`, if all their links and all unsieved ones were new.

| `lab run flood-of-links` | new URLs a second | most behind | beyond `max_frontier` |
|---|---|---|---|
| to 20 million on a VM, backlog bounded in links | 74,000 | 8.0 s | 75 URLs |
| to 40 million on a VM, **bounded at 5 s of work** | 76,000 | 8.5 s | 63 |
| to 25 million with four times the slots, on the overloaded machine, bounded in links | 79,000 | 54.8 s | 7 |
| the same, bounded at 8 s of work | 75,000 | 20.7 s | 60 |
| the same, **bounded at 5 s** | 84,000 | 17.5 s | 83 |

The target of 15 s holds at the rate that it was set for, and **not when the sieve is saturated on an overloaded machine**. We have not run it beyond 40 million URLs.
The crawl slows down for its last half minute or so, as the room for unsieved links shrinks.

## The price
- While a list is read, the embeds of its seeds wait, for minutes, and `discovered` lacks their links. A crawl that reaches a limit by then ends with that count short.
- A host's record now outlasts its last URL, and a host that is not in memory waits for the loader, where it could enter the window at once before.
- `max_bytes` and `max_seconds` go through the whole queue to find the embeds. That took 14 s for 5.2 million URLs on 2,000 hosts, and 17 s for a million on a million hosts.
- With the scope `prefix`, links to other folders of the same site are unchecked too, and so cost the holder more.
- Of more than 1,000 seeds the API shows only the first, and the crawl log names the others by their numbers.

## What failed, and wrong guesses
- We wrote a second loop for reading parts of lists, and left out the rule that a damaged object is wrong in the same way each time. Four garbled reads then paused a crawl, in 7 of 100 storms. Both now share one loop.
- We took a moving mean of links for each page as enough for `max_frontier`. A new holder began at zero, and images pulled the mean down, so a third of the runs of one test passed the limit by 2.5 to 5%.
  It is now a decaying maximum that starts from the crawl's counts, and only half of the room is lent.
- The audit's model of an ideal crawl knew no limits, and followed an endless host for eight minutes until we stopped it. Such crawls now have no stretch.
- We expected about a minute for three million seeds. The sieve shares its core with the crawl's own pages, and gets a fifth to a half of its speed alone.

### A later fix: seeds for a crawl that has just left the ledger
If a crawl ended and was moved to the store while seeds for it were being uploaded, the user got 404 and not 409. Other changes already looked again in that case, and this one now does too.
Seed 354 of `TestSeedsThatRaceTheFinishAreFetchedOrRefused` found it. It failed in 2 of 80 runs before, and in none of 80 after.

## To repeat it
    go run ./lab/cmd/lab run national          # and endless-hosts, flood-of-links; each file says how to vary it
    GOMAXPROCS=1 go test ./internal/partition/frontier -run '^$' -bench ReadList -list.seeds 1500000
    FAIRSHARE_SEEDS=200 go test ./internal/faulttest -run 'SeedLists|SeedsThatRace|LimitForEachHost'

## Bugs that were found later

### W4: seeds that redirect stopped widening the scope

**How it showed.** Beyond 2 MiB of redirects' targets, further sites had only their landing page, and nothing said so. Seed lists had mended that for more than 1,000 seeds,
but fewer could still reach the bound through chains of redirects. And a target that the crawl had found before stayed a link or an embed, so its own links and redirects were judged too strictly.

**Cause.** Targets travel in the terms to every borrower, so they have a bound, and `addSeed` dropped what was beyond it. The seen-set drops a second sighting of a URL.

**Fix.** At the bound the crawl goes over to the way of seed lists: further targets become keys in the frontier, which checks the links that workers cannot. The log also remembers each target, and a queued URL
becomes a seed when it is lent. A target that was fetched before its seed is not searched again, which is part of [W10](46-the-best-way.md#w10-the-order-in-which-urls-were-found-decided-what-was-archived).

**Tests.** `TestEveryRedirectedSeedWidensTheScopeHoweverManyThereAre` and `TestASeedsTargetIsASeedAlthoughItWasQueuedBefore` in `internal/partition`.

**Cost.** Eight bytes of the log for each redirected seed.

It was checked independently, by reading how the change at the bound meets borrowers and a new holder. Nothing more was found.

### review 30: a crawl went on beyond `max_bytes` if many of its URLs failed

**How it showed.** A review suspected it, and a test showed it. Each page of a site linked to the next, and to one URL that failed. With a `max_bytes` of 20,000,
the crawl requested over 700 links after `progress.bytes` had reached that, and ended with about 275,000 bytes. The test's pages are far smaller than real ones, so a real crawl passes the limit by a smaller part.

**The cause.** Each URL that is given up, say because robots.txt forbids it, leaves a record, which is part of `progress.bytes`. The holder writes those itself, and measured only what visits brought against the limit.
A new holder began from the committed size, so where the crawl stopped also depended on whether it had moved.

**The fix.** `fail` adds its record to the bytes that are measured against the limit.

**Test.** `TestRecordsOfFailuresCountAgainstMaxBytes` in `partition`. It fails without the fix.

**The cost.** Such a crawl saves fewer pages than before. `max_bytes_per_host` still counts only pages and embeds, as it is documented to.

#### Checked independently
No fault was found. The API's page defines the limit by `progress.bytes`, which has these records, and the fix makes the code agree.

- Without the fix the test fails, with 744 links beyond the limit and 274,700 bytes. With it, it passed 100 times, and 30 times with `-race -cpu 1`.
- Nothing is counted twice. In 60 crawls with failing URLs and 956 takeovers at random, some with uncommitted failures, the holder's count equalled the committed size after each of 2,799 commits.
  Each crawl ended for the reason `max_bytes`, at its limit or less than 2,000 bytes beyond it.
- A short run of `lab/promises` (`--with link-limits,quota --calm 10 --storm 100 --seed 3031`) passed, with 20 checks each of promises 70 and 82. Its sites for those have no failing URLs, so it shows only that nothing broke.
- `lab/e2e` tests only a tenant's `max_bytes`, and `lab/audit` judges only `max_bytes_per_host`. The fix touches neither count.
