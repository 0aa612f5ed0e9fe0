# 64. The cost of a link

With [the measure of content](50-a-measure-of-new-content.md), the lab's large sites lost pages, and its workers took more CPU than at 2d4cedb:
195 s against 160 s in a short `giant-frontier`, which has 1,000 links a page, and 147 s against 138 s in `bench`.

## The lost pages
`lab run cost --set groups.medium.count=0 --set groups.large.count=2 --set settle=0s` saved 53,951 of 53,954 pages.
The first guess was that the lab's pages are alike, since all draw on 4,096 paragraphs. But each has its own number and its own choice of them, so the measure was wrong, and the lab stays as it is.

A number was new only once in a domain. So "Story 192" was barren on every host but the first, and so was a front page, which has no number in its URL.
Since 57789fd a number is new once on each host, unless it comes with the same words as before, as on a mirror. A host's first page is fresh if no other first page has had the same choice of text.
The run now saves all 53,954. The price is that a trap which makes up hosts, and also shows other known paragraphs on each, is not ended by the measure.

## Each change's gain
`go test ./internal/web/novelty -run '^$' -bench Thousand -benchtime 32x`, from 458620a to 16e81db. The figures are nanoseconds a link, as medians of 24 alternate runs.
The machine was overloaded, and single runs differ by a factor of two or more, so a step of under 10% is not proven.

| change | search | judge |
|---|---|---|
| before | 1,062 | 967 |
| only the shape of most links is found, starting from that of their folder | | 338 |
| a host is passed over eight bytes at a time | 878 | |
| a page's own origin is not validated again, and rare bytes are sought eight at a time | 828 | |
| plain links leave the rules for traps and actions early | 724 | |
| the starts of URLs are compared without calls | | 288 |
| a pager's item is asked for its shape first | | 262 |

Two more changes show only in a real run, where caches are cold. These are shares of all samples in `perf`, in one run each:

| change | before | after |
|---|---|---|
| a page's table of its own links is swept into the cache first | 1.5% | 0.7% |
| a visit's table of links is asked 64 at a time | 2.6% | 1.8% |

All 232 made-up crawls whose requests `FAIRSHARE_TEST_LONG=1 go test ./internal/web/novelty -v` prints give the same counts before and after.

## What is left
Worker CPU in seconds for `giant-frontier` cut to its giant, with 500 hosts, 80 slots, 15,000 pages and no faults. In each run the three programs shared four cores at the same time.

| program | first run | second | third |
|---|---|---|---|
| 2d4cedb | 29.9 | 33.6 | 38.1 |
| 57789fd | 35.9 | 41.9 | 49.4 |
| 16e81db | 31.5 | 35.7 | 43.8 |

So the aim of being no slower was missed by 5 to 15%. The largest rest is `Tracker.Judge`, with 3% of the samples.
These sites have 30 pages fetched on each host, so hardly a lane becomes calm, and nearly every page is read. Lanes for a whole domain would spare most of that.
They were not tried, because they change results: one host's stories would hide another's trap.

## A host's name that looks random
One run of `site-trouble` then lost two pages of 1,200, with the warning `trap_suspected`. The first guess, that each story's slug gave it a shape of its own, was wrong: sites of that size lost nothing.
The cause was the host's name, which in that workload is long enough to pass for a random token. Every URL then had a token, and numbers beside a token are distrusted. Hosting services give out such names too.
A host's tokens are now kept apart. In 17 such crawls of 39,400 pages, the pages that count as barren fell from 25,542 to 3,601, and the crawls that dropped links from two to none.

## Against 2d4cedb
Three alternate runs of each program on an otherwise idle machine of 32 cores, with the three workloads side by side on cores of their own. All 18 audits passed.
`giant-frontier` had `--set duration=50s --set warmup=10s --set groups.giant.max_pages=40000 --set groups.giant.max_slots=80 --set groups.small.site.pages=5..20 --set judge.share_5m=0 --set 'faults=[]'`. It was not run at full size.

| `lab run` | pages per CPU-second, 2d4cedb | e330e9f | a worker's peak in MiB, 2d4cedb | e330e9f |
|---|---|---|---|---|
| `bench` | 769, 804, 825 | 846, 790, 771 | 164, 162, 205 | 150, 146, 171 |
| `giant-frontier` | 390, 423, 402 | 428, 400, 399 | 162, 146, 153 | 147, 135, 147 |
| `cost` | 1,706, 2,013, 1,906 | 1,894, 1,751, 1,720 | 233, 232, 229 | 247, 221, 223 |

The medians are 2%, 1% and 8% lower, and each lies within the old program's range. A coordinator's peak is up to 11 MiB higher.
