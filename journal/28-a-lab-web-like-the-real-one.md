# 28. A lab web like the real one

This file tells of our largest wrong guess. We wrote a contract, built a synthetic web, and wrote an audit that held the system to that contract on that web.
The audits passed, and independent checks agreed with them. Meanwhile the main job failed: on a web like the real one, most small crawls did not finish,
and those that met half a minute of trouble finished without their pages.

## The problem, and how we knew
We found it by asking what real sites do, and not by any test. A survey of 892 saved pages from different sites showed that 89% embed files from other hosts,
and mostly from the same few: 37% from one tag manager, and 26% from one font service. At default politeness a host gets just under one request a second from
all our crawls together. At 300 new crawls a minute, the tag manager is wanted four times as often as that. In a first trial, 70% of small crawls did not finish.

Three spikes looked beyond the lab's web, at f72ae09, and each found the main job failing in its own way. Their own pages† had more figures.

| spike | what it tried | what it found |
|---|---|---|
| `shared-hosts` | the survey, and a web built from it | 29 to 32% of small crawls finished at 300 a minute, while start at p99 stayed under 0.4 s |
| `faults` | sites that fail for half a minute, and a worker that reaches none | archives with 0 to 90% of their sites, all shown as `finished` |
| `review` | sites made by real programs | 15% of what a browser needs for a manual that scripts build, and two wikis of 30 articles that never ended |

Three choices had hidden this. Each looked reasonable by itself.

| what we did | why it seemed right | what it hid |
|---|---|---|
| Every synthetic site stood alone, and never failed for longer than one try | The audit could work out a whole archive from a host's name | The two things that real sites do all the time |
| The audit took the contract's word for what is right | An audit should not invent promises | The contract allowed a URL to fail after three tries, and a 503 to be saved. A crawl that had lost its whole site passed |
| Stretch was reported apart for crawls that shared a host | Politeness is not the scheduler's fault | On the real web nearly every crawl shares a host, so the headline was about crawls that hardly exist |

The checks were independent of the code, but not of our assumptions. Planted bugs showed that the audit notices a broken promise. Nothing could show that the promise was the wrong one.

## What the audit asks now
It asks what an archivist would: is every page in the archive as the site serves it when it is well? It walks the site's own graph, so that the pages behind a lost page
count as lost too. What is never served needs a warning. Stretch counts every crawl, and an unfinished one is infinite. Only crawls that are *seeded* at the same host are shown apart.

| on the old code | the old audit | the new one |
|---|---|---|
| sites that fail for half a minute | had no such sites, and would have allowed the errors | `site-trouble`: as little as 0% of a site archived |
| workers that reach no site | had no such fault | `cut-off`: 40% of all pages archived |
| the ordinary day | passed | `real-day`: 53% of the crawls that had time to finish did not |

On the new code every crawl of `real-day` finishes complete, with a stretch of 1.06 at p99. The results are in the reports on [trouble and old disks](runs/trouble-and-old-disks.md) and on [the real day](runs/real-day.md).

## The options for the web
We built only the last of these, so the others have reasons and no measurements.

| | for | against |
|---|---|---|
| Crawl the real web | Nothing is assumed | We may not put load on other people's sites, and there is no right answer to compare with |
| Replay real archives | Real pages | No latency, load or outages, which are what failed. The survey's pages are one for each site |
| A second synthetic web, beside the first | The old workloads stay untouched | Two servers and two audits to keep true |
| **Teach the one web what the survey found** | One audit checks every promise on it, and the old workloads draw the same crawls as before | It is still made up, and knows only what we thought to measure |

A site's name still describes it, and the name also decides which third parties it embeds. A third party is one more host in the site's graph, with a number that all sites agree on.
So the checks of completeness, robots.txt and each crawl's politeness needed almost no change.

| in the lab's web | from |
|---|---|
| 20 popular third parties: how many sites embed each, and how many files | The survey, which ran our own link scanner over the test pages of adbar/trafilatura. For the shop and site-building platforms, the HTTP Archive |
| 980 rarer ones, by Zipf's law | Assumed. One in fifty is dead, and one in ten is slow to look up |
| A host that keeps a site's pictures has a new one for every fourth page | Assumed. The survey saw one page of each site |
| Shared addresses, with 4% of sites on one platform | The HTTP Archive for the platform; the rest is assumed |
| 4% of sites have an outage of 5 to 60 s | Assumed |
| Real DNS, a TLS handshake for each host, gzip and brotli | |

**It needs no privileges.** The DNS server gives each host an address in 127.0.0.0/8, and one socket serves them all, with its port in the URLs.
A host that drops packets is a listener whose queue is full. To cut one worker off, each worker gets a listener of its own, which the lab closes.
We had planned a certificate authority, and left it out, since the crawler accepts any certificate.

## Auditing a width that cannot be seen
A host that many sites embed earns more connections, one a second, and loses half of them on trouble. The sites' log shows only those that were used.
So the audit follows a ceiling, which rises whenever the contract would have allowed it, and breaches are certain.

A ceiling alone made the check of halving empty. A hundred sites earn 50 connections, and half of that is still far more than a weak host ever sees. Connections are added only while
crawls wait, so on trouble the audit first lowers the ceiling to a little above the most that it has seen in use, and halves that. `audit/shared_test.go` breaks each rule once.

## What it found in the new code
The new code passed most of these runs at the first attempt. The lab still found three faults, each where two things meet.

- **An outage and restarts.** Ten minutes without the web, while workers were killed, lost the crawls that were submitted meanwhile. Half a minute of the same had passed.
- **A rate limit and a new holder.** One page in one run was saved as a 429. A workload made to repeat that lost pages under every seed.
- **A dead third party and a queue.** In the first `real-day`, 42 of the 44 stretches above 1.2 were crawls that queued to time out, one after another, at a host that drops packets. The worst was 55.
  That is under 1% of crawls, so the p99 of 1.13 did not show it. The report prints the maximum too. Now that one request probes such a host for all crawls, the worst is 1.83.

## The price, and what is still missing
- One process serves the web that has DNS, and it may have 20,000 descriptors. So `real-day` has 30 workers where the ordinary day has 300. [Several machines can share that web now](18-scale.md#one-web-from-many-machines).
- At 3,000 crawls a minute, one machine carries only crawls a tenth as long (`real-rush`).
- No page is built by scripts, no third party's file is shared between sites, and latency does not vary from one request to the next.
- A crawl of 250 pages takes six minutes at default politeness, which hides a minute's wait for a font. So `real-day` also has crawls of 5 to 50 pages, and reports them by themselves as well.

## Smaller wrong guesses
- We thought that a fault on "all workers" hit all workers. It spared any that was down at that moment, and one run passed without its outage.
- We thought that a run on Ceph showed garbage being collected. The lab could not see it, which we learned only because the audit demands that evidence.
- We first counted a third party's waiting files as demand for slots, at the latency of the crawl's own site. Shares came out as 0% and busy slots as 218%. Such waits are now judged by stretch alone.

## Repeating it
    lab run real-day --set 'groups.*.site.kb=8'   # 35 minutes, 5 cores, 18 GB
    lab run real-rush
    lab run fragile-hosts
    lab run site-trouble --binary OLD_PROGRAM

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
