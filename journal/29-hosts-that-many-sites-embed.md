# 29. Hosts that many sites embed

All crawls together may ask no more of a host than the boldest would alone. On the real web that rule stopped the main job, so it now has one exception: a host whose files many
sites embed is given more connections, for as long as it takes them well. The rules are on
[the page for site owners](../docs/site-owners.md). The code is `evidence.go` and `width.go` in `internal/gate`. *Stretch* is a crawl's time, divided by what its site and its own politeness need.

## The problem, and how we knew
By default a host gets 0.95 requests a second, and each crawl first fetches its own robots.txt. We ran our link scanner over one saved page from each of 892 real sites. Nine in ten embed
something from a third party, and 61% embed a host that would be over that rate at 300 crawls a minute. Only 10% of the third parties' URLs repeat an earlier site's.
The survey, the simulation below and a first rough patch were in the spike `shared-hosts`†.

| host | sites that embed it | URLs a page | of which repeat | requests wanted a second |
|---|---|---|---|---|
| www.googletagmanager.com | 37% | 1.1 | 1% | 3.9 |
| fonts.googleapis.com | 26% | 1.3 | 4% | 3.0 |
| cdnjs.cloudflare.com | 7% | 1.9 | 20% | 1.1 |
| i0.wp.com | 2.1% | 26 | 0% | 2.9 |

On a synthetic web built from those figures, with real processes at f72ae09, all crawls finished at 30 a minute, 76% at 60, and **29 to 32% at 300**. About 210 more were stuck each minute.
Newcomers went first, and a newcomer's first request is for robots.txt, so at the busiest hosts *every* request was for robots.txt. Our headline had hidden this, by reporting shared hosts apart.

## The options
These are from a simulation of one hour, with free slots and no faults. Each cell is the part of the crawls that finished, and their stretch at p99 where all did.

| | 300 crawls a minute | 3,000 |
|---|---|---|
| one connection, as before | 36% | 10% |
| a home worker for each host, so that no turn is handed over | 37% | 10% |
| one robots.txt for all crawls | 38% | 16% |
| that, and a shared cache | 47% | 24% |
| that, even of responses marked `private` | 50% | 30% |
| more connections, up to 64 | 100%, 1.00 | 93% |
| **more connections, and one robots.txt**: up to 64; up to 128 | 100%, 1.00 | 100%, 2.2; 100%, 1.00 |

**A cache** fails because the busiest hosts' URLs belong to one site each. It would also put one tenant's dates and requests into another's archive. **A home worker** saves the handover,
which is at most 5% of a turn, at hosts that are overloaded elevenfold. Beside 10,000 long crawls, 128 connections gave a stretch of 3.9 and 512 gave 1.00, so the cap is 512.

Having no joint limit would be simpler still. These are three small hosts in the same simulation:

| | no joint limit | evidence alone | **evidence and feedback** |
|---|---|---|---|
| 50 crawls are seeded at it: requests a second | 3.9 | 0.8 | 0.8 |
| 100 sites embed it, and it serves four requests a second: its latency | ×87 | ×45 | ×2.5 |
| 100 sites embed it, and it answers 429 beyond three: URLs lost | 83% | 78% | 0% |

## What counts as evidence
A registered domain counts once one of its pages has embedded a file, and the host has *served* that file. Counting when the page is read would widen a host some seconds sooner, but
then a page could name any victim. A font is found in a third party's stylesheet, and not in the page, so the partition remembers whose page last embedded each host. Without that the
busiest host of all would have had one domain.

Could one tenant make evidence up? We considered asking for two tenants. That would widen nothing in an installation with one, and the contract has no such condition. Instead we asked what faking could gain.
Domains cost money, and free subdomains count as one. A tenant without `max_connections` can simply ask for 64 connections. So only a limited tenant could gain, and its evidence now
counts for no more connections than its limit.

Evidence travels in reports that are sent anyway, so it costs no calls. At most 10,000 hosts keep it, each for twice as many domains as the cap. It is saved in the ledger with the width when either has
changed by enough, and at once after a halving.

A host whose robots.txt forbids everything, as many trackers' do, never serves a file, and so is never widened. Every crawl would still queue there for robots.txt. So a forbidden embed counts
towards sharing that file, though not towards width.

## The feedback
A width grows by one a second while crawls wait, and is halved when the host refuses or takes twice as long. The hard part is to know what "usual" is. The rough patch took the lowest median of 32 answers.
With latencies as noisy as real ones, the lowest and the highest of many such medians are more than twice apart. We take the mean logarithm of the first 16 answers, from before we press the host, and compare
a moving mean with it. Answers for robots.txt are left out, since that file is often static and far faster than pages.

We guessed that it would be kinder to stop growing at a milder slowdown, before the doubling. It was worse, since the server then stays strained for good and never gets its 30 s of relief.
The figures are the mean slowdown over ten minutes, in the worst of five seeds:

| | a host with 4 cores | with 8 | an address with 4 cores | with 8 |
|---|---|---|---|---|
| stop growing at ×1.5 | 1.39 | 1.94 | 1.85 | 2.56 |
| stop growing at ×1.25 | 1.74 | 1.84 | 1.97 | 1.86 |
| give back one connection a second from ×1.5 | 1.48 | 1.56 | 2.09 | 2.60 |
| **only halve** | 1.29 | 1.29 | 1.41 | 1.49 |

    go test ./internal/gate -run xxx -bench Feedback

The others are each a few lines in `Gate.grow` or `Gate.observe`. Stopping at ×1.25 also held a strong but noisy host to 21% of the load that it was wanted for.
Nothing is added unless the host has answered since the last addition. Otherwise a host that hangs would be given one more connection every second.

## What we had not foreseen: dead third parties
With widths alone, our first run at 3,000 crawls a minute left **176 of 21,542 crawls unfinished**. One of the lab's third parties drops all packets, and 1.1% of sites embed it. Each crawl kept its one connection for
a time-out of 10 s, in turn, so the queue never drained. Now, from the second failed robots.txt in a row, the gate passes the failure on to the crawls that wait, and they count it as [their own probe](23-hosts-in-trouble.md).
A crawl with a short time limit of its own passes nothing on, or it could make a well host look dead to the others.

## Measured
Each run had 30 workers, three coordinators and the lab on one VM of eight cores, beside giants that kept over 96% of the slots busy. The leader was killed once the cluster was warm.
Pages were made smaller to fit the disk. Stretch counts every crawl but those that are seeded at the same host as another.

| | `real-day` at ee19861†: 300 crawls a minute of 100 to 400 pages, for 20 minutes | `real-rush` at 9737a0f†: 3,000 a minute of 10 to 40 pages, for 12 minutes |
|---|---|---|
| crawls that finished | all 7,227 | all 35,920 |
| archives that were complete | all | all of the quarter that was checked |
| running, once warm | 1,680 to 1,730 | 1,590 to 1,680 |
| stretch once warm: p50, p99, the worst | 1.03, **1.08**, 2.3 | 0.95, **1.12**, 2.5 |
| p99 in the two minutes after the leader's death | **1.09** | **1.16** |
| p99 in the first six minutes | 1.11 | 6.8 |
| the widest host | 49 connections | 167 connections |
| the busiest coordinator | 0.65 cores | 0.88 cores |

    lab run real-day --seed 2 --set 'groups.*.site.kb=4'
    lab run real-rush --seed 4 --set 'groups.*.site.kb=2' --set watch.status=10s

The crawls of 5 to 50 pages in `real-day`, which have least time to hide a wait in, had 1.32 at p99. A stretch can be under 1, since its divisor includes 2 s for starting, and a robots.txt for every host.
We have not run 3,000 crawls a minute of a few hundred pages each, which needs more than one machine.

`lab run fragile-hosts` kills a worker, the leader and then all nodes, and judges from the sites' log. A site that fifty crawls want, one that four sites embed and one with a `Crawl-delay` never saw
more than one connection. One that answers 429 beyond twelve requests a second refused 0.3% of them, and no URL was lost.

## The price
- A weak host that many sites embed is kept busy. One that serves four requests a second got 3.3, and was 1.6 times as slow as when idle.
- Connections come at one a second, so a cold cluster needs minutes to reach the design target's widths.
- One 429 or 503 halves a host for everybody. A busy host that sends one every half minute stays narrow, and a tenant who knows a URL that always gets one can keep it so. We let the site's word win.
- A crawl that was given another's robots.txt has no record of that file.
- The gate grew from 2,754 lines to about 3,550 with this and [the addresses](30-turns-and-addresses.md). We had hoped that it would shrink.

## A bug that was found later

### H1: small crawls never finished when their sites embedded the same few hosts

**How it showed.** At 300 crawls a minute, seven in ten never finished. [Widening such hosts](29-hosts-that-many-sites-embed.md) mended that, as `TestHostThatManySitesEmbedHoldsNoCrawlUp` shows.
Checked independently on real processes, all of 1,006 crawls finished, and their stretch at p99 was 1.27 once the hosts were known.

A host that nobody had asked yet was still slow to widen. When forty crawls came to one in half a minute, the slowest took twelve times as long as it would alone.

**Cause.** Two turns in three went to robots.txt, which was shared only once eight sites' files had been fetched. And a crawl told the gate of a fetched file only with its next turn, up to 20 s later.

**Fix.** An embed that waits counts towards sharing robots.txt, though not towards width. At a narrow host, a crawl reports its first fetched file at once.

**Tests.** `TestARushAtAHostThatNobodyHasAskedYetIsSoonOver` in `internal/gate`, whose slowest crawl takes 20 s, and 47 s without the gate's part of the fix. `TestTheGateHearsOfAnEmbedBeforeItsHostIsAsked` in `internal/partition`.

Checked independently by reading, an embed that only waits adds no connection, and cannot push out one that does.

**Cost.** One more call to the gate for each crawl at a shared host of under eight connections.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
