# 33. No tenant can hurt another

We had hardened workers against hostile sites, and bounded most things for each *crawl*. But a tenant chooses how many crawls it has, and what they ask for.
So everything that grows is now bounded for each *tenant* too, and whoever reaches a bound is the one that waits.
The bounds that users meet are in [the reference](../docs/reference.md#fixed-quotas). The others are constants beside the code that keeps them, and `git show 5a69b05:docs/architecture.md` has a table of all.

## The problem, and how we knew
One tenant with default settings attacked another on four workers, at f72ae09 (the spike `faults`†). Ten things worked.

| the attack | what the victim saw |
|---|---|
| `seed-hosts`: 260 crawls with a megabyte of seed hosts each | 14 workers died, starts took 24 s, and a coordinator grew to 5.8 GiB |
| `large-patterns`: patterns of many `\pL` | 6 workers died |
| `slow-patterns`: exclusions that take a second over each seed | 88 to 98% fewer pages |
| `slow-parsing`: patterns that take 2.3 s to parse | starts of 3 to 7 s |
| `idle-crawls`: 4,160 of them | no later crawl started |
| `heavy-crawl` and `many-crawls`: a weight of 1,000, or 1,000 crawls | 1.3 pages a second, where it had 80 |
| `heavy-at-host`: that weight at the victim's host | no page in 40 s |
| `dead-port`: a port of the victim's host that drops packets | no page for 135 s |
| `large-bodies` into a small store | all saving stopped |
| `crawl-delays` on endless host names | 89,000 ledger keys in 40 s |

Reading the code for anything else that grows found more. A cancelled crawl's rests stayed in memory for up to a day, without taking a running place. Each of a worker's
1,024 crawls was allowed a megabyte of frontier. URLs in hand were charged to nobody. A flood of embedded hosts pushed a real third party's width out of the gate,
and a flood of idempotency keys pushed out other tenants' keys. And a hundred downloads of an hour each kept a hundred slots, whatever their weights.

## The decisions

### A tenant counts as one crawl
That is the one rule for whatever is divided: slots, time at a host or an address, a worker's CPU, and its memory for frontiers. Every assignment names
its crawl's owner, and each divider already knew how to be fair among crawls.

For slots and hosts the obvious design is to scale a tenant's weights down until they add up to its `total_weight`. That divides its part among its crawls, and we keep it. But it is not enough, since a
crawl may always start one request, and pays afterwards. So the tenant also has a debt of its own, which outlasts its crawls. In this simulation, 100 crawls of one tenant face one victim
that is owed half of 64 slots. The figures are the victim's worst five minutes.

| the attacker's requests take | scaled weights alone | and no new requests while in debt | **and the newest downloads are cut** |
|---|---|---|---|
| 0.2 s | not measured | 100% | 100% |
| 20 s | not measured | 80% | 92% |
| an hour | no request after the first 16 s | 35% | 95% |

    go test ./internal/share -run ManyCrawlsGain      # for the other columns, set t.stopped or a.cut to false in tenant.go

The price is that an honest tenant with more long downloads than its part has some of them begun again. Its oldest crawls are spared, so that some always finish.
At a host the same debt means that one request which hangs for 10 s puts off all of its tenant's crawls there, and takes away a newcomer's right to go first.

### Patterns are refused, cached or paced, by what each step costs
| step | options | chosen, and why |
|---|---|---|
| parsing, which cannot be interrupted | estimate its cost from the text; **refuse what names Unicode** | URLs are matched in ASCII, so `\pL` and `é` never did what their writer meant, and the 422 says so. The costliest list that is left takes 0.3 s, where one pattern took 2.3 s. A tenant pays for that from a tenth of a core |
| memory once compiled | a small bound for each crawl; a pool that crawls wait for; **a cache** | No bound is both enough for a real list of exclusions and small enough for 1,024 crawls. In a pool, honest crawls would wait behind the attacker's for ever. A cache costs only CPU, which is charged already |
| matching queued URLs under the partition's lock | yield while holding the lock; match in the pipeline; **a little at once, and the rest in the crawl's turn** | A crawl that waits for the CPU with its lock held blocks its own deliveries, which have the CPU. In the pipeline it would hold a host's turn. Now ordinary patterns behave as before, and costly ones make only their host wait |

    go test ./internal/crawl -bench CheckPatterns

### A full cluster takes places back
The default of 100 running crawls ends the attack with idle ones, but not from a tenant without limits. Keeping some places free would queue that tenant below the published `max_running`,
which is a missed start. Letting others go beyond it would make that number untrue. So the tenant that runs most has its newest crawls queued again, one for each of another's, and nobody loses any of its first 100.

### The store is charged by archives
The ledger knows each archive's size, and keeps one sum for each tenant of those that have left it. So no listing is needed, and any coordinator can refuse a submission. The leader pauses crawls
four times a second. A folder's capacity is what is sealed plus what its disk has free, since records that are not yet sealed will need their room a second time.

## Results
`attacks` runs them beside an ordinary day in small, on four workers of 512 MiB. Where an attack's plain form is now refused, every other request is the worst that is accepted.
Each figure is from one run, on an eight-core VM that other runs kept busy. No node died in any of them.

    go run ./lab/cmd/lab run attacks --seed 2
    go run ./lab/cmd/lab run attacks --seed 2 --set tenants.attacker=lifted --set judge.turns=0
    go run ./lab/cmd/lab run attacks --set only=slow-patterns --set duration=60s --set judge.share_5m=0

All ten together, for five and a half minutes:

| the attacker | the others' start, p99 | stretch, p99 | worst share in 5 minutes | largest worker | coordinator |
|---|---|---|---|---|---|
| none | 37 ms | 0.92 | 94.8% | 122 MiB | 161 MiB |
| with a new tenant's limits | 86 ms | 0.92 | 92.6% | 305 MiB | 1.2 GiB |
| without limits | 146 ms | 0.98 | 91.1% | 404 MiB | 1.3 GiB |

**All three miss the workload's bar of 95%**, though they keep the promise of 90%. In the first two, only the two crawls that share a host miss it. They got all their turns, but the host idles while it passes
from crawl to crawl. In the third, 5 of 35 crawls miss it, all polite ones, and a giant had 59% in its worst 30 seconds. We have not found out why.
The attacks use up their own tenant's calls, so not all of them arrive in full: 57 and 152 of the 260 seed lists did, and 889 and 2,379 of the idle crawls.

One at a time, for about a minute. The figures are start p99, stretch p99, and the worst share in 30 seconds. Without an attack they were 25 ms, 0.92 and 99%.

| | with a new tenant's limits | without limits |
|---|---|---|
| `seed-hosts` | 261 ms, 0.93, 95% | 101 ms, 0.92, 90% |
| `large-patterns` | 27 ms, 0.91, 98% | 28 ms, 0.92, 98% |
| `slow-patterns` | 50 ms, 0.92, 97% | 41 ms, 0.92, 99% |
| `slow-parsing` | 137 ms, 0.92, 98% | 43 ms, 0.92, 98% |
| `idle-crawls` | 46 ms, 0.92, 98% | 296 ms, 1.69, 83% |
| `heavy-crawl` | 51 ms, 0.91, 97% | 46 ms, 0.92, 96% |
| `many-crawls` | 60 ms, 0.91, 95% | 177 ms, 1.36, 105% |
| `heavy-at-host` | 25 ms, 0.92, 98% | 28 ms, 0.92, 99% |
| `dead-port` | 45 ms, 0.92, 98% | 25 ms, 0.92, 99% |
| `large-bodies` (first column: four crawls into a folder of 12 GB) | 61 ms, 0.92, 99% | 35 ms, 0.92, 99% |
| `crawl-delays` | 25 ms, 0.91, 98% | 48 ms, 0.92, 97% |

The victim of `dead-port` is not in those shares. It had its host for 7% of the time, and waited up to 10 s at once. Against a tenant without limits, whose four crawls have a weight of 1 each, it had only 0.2%
in that minute, and waited up to 20 s. Each such crawl gets its first turns early, and only a total weight makes its tenant pay for them together.

## What is not solved
- **Starts do not stay within 10%.** They take 25 to 37 ms at p99 on a calm day, and any attack that keeps a core busy adds more than 3 ms. They stay well within the promise of 2 s. [We know part of what they wait for](#what-starts-wait-for).
- **A bucket needs slack for a few seconds of a tenant's speed, twice.** It does not say how much room it has left, as a folder does.
- **The wait behind a long download doubles without a bound.** With one connection, either the others wait for the whole download once, or it never completes.
- **A tenant without a total weight can take nearly all of a host's time** with requests that hang, as `dead-port` shows.
- **A crawl that kills its workers slowly, and leaves no evidence, is not caught.** All that we know is that its holders died, and on a cluster whose machines fail every few minutes that is true of every crawl.
  Counting slow losses would put them all into cells, each for twice the time between deaths, just when the cluster has least to spare. Telling the two apart needs statistics over the whole cluster, which is no simple bound.
  Panics and runaway memory leave evidence, and are caught however slow they are.

## What we guessed wrong
- **That the frontier's window bounded a crawl's hosts.** A host left it with its last URL, and the partition and the gate then kept it for several turns more. With the first set of bounds, `seed-hosts` still gave the leader about 600,000
  claims and 3 GiB, took a worker to 538 MiB, and made starts take 2.4 s. Counting those hosts helped little (522 MiB), because the pool hands out whatever is free. Making a tenant's frontiers divide what one may have
  brought 445 MiB, and moving long lists of seeds to the store 280 MiB.
- **That taking places back would end `idle-crawls` from a tenant without limits.** Starts then took 6.9 s. We blamed the slot that is kept for first requests, and denying it to a flood gave 4.4 s. A profile showed the real cause:
  each release woke a thousand crawls, and each of those looked at all the others. Waking only a few gave 1.6 s, and not looking again until something has changed 0.3 s.
- **That an equal part could be taken of a folder's capacity.** That estimate fell to nearly nothing while the disk was full for a moment, and tenants with a few megabytes were paused.
- **That a crawl with resting hosts could count as crowded whenever the pool was full.** A crowded crawl gives a silent seed's host only 10 s, and the seeded outages lost pages that way. It now needs 256 such hosts.
- **That a claim's weight was in its tenant's sum when it was charged.** It had just been taken out, so weights of 1 to 3 within a tenant came out as 1 to 2.

## Later: attacks that used the code
An independent search (`git show a22cef2:lab/reports/10-attacks-by-a-tenant.md`) found seven more ways. Five are fixed, one of them in part. The worst came from a wrong guess of ours: that a bound on a record bounds the ledger's memory.
Raft keeps its latest 5,000 writes whatever their size, so changes to records of 770 KB took a coordinator to 7.9 GiB. A change now pays for the size of its record.

## Later: the ways that remained
Figures from real processes are from single runs on a machine that was overloaded by other work.

### Long downloads are cut, and get twice as long next time
A crawl with answers of an hour kept all of an address's connections, and its victim made no request in five minutes. At a host, one download did the same.

| option | what speaks against it |
|---|---|
| Do not count long requests | At a host that breaks politeness. At an address it gives a server that has begun to hang eight more connections each time, and the attacker takes those too |
| Cut at a fixed time | Any tenant could then keep another's long download from ever completing |
| Cut, and resume with `Range` | The record would no longer be one response as it came. It needs the part kept across turns and workers, and a site without ranges still needs one of the other options |
| **Cut after 30 s, and double that for each further try** | Chosen. The site may send a file up to about three times over, and waits grow with the tries |

Only the last was built. The table reports a turn that overstays once a second, so the gate needs no timer, and ordinary turns cost nothing. A tenant's own crawls never cause a cut, or it could earn long stays by itself.
At an address a cut is not enough, since the attacker takes the connection back while the victim rests. So no tenant gets more than three quarters of an address while another is there.

At first only the holder's own downloads were cut. The holder noted a borrower's too, but left that field out when it copied its reply, so the other tenant waited for as long as the download lasted.
No test had lent such a download, and we found it by reading. `TestBorrowerIsToldToCutADownloadThatKeepsAnotherTenantWaiting` does now.

| on simulated time | the other tenant | the download |
|---|---|---|
| a download of 20 minutes at a host | a crawl of 20 pages starts after 1 s, and ends within a minute | completes after 87 minutes, beside a crawl that never ends |
| 98 hosts with answers of an hour | 499 of 500 requests | 2 of 8 are cut |
| 98 hosts with answers of 29 s | 454 of 500 requests, the first after 28 s | none is cut |

    go test ./internal/gate -run LongDownload -v
    FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run LongDownloadGivesWay

### Uploads pay as they go
Two uploads of gzipped empty lines took 1.99 cores, and now 0.16 over 20 s, which includes the second that a tenant may use at once. Each read waits until the time since the last one is paid for.
Charging afterwards, as for other checks, would leave one upload 15 s of a core. The price is that two million honest seeds take 8.5 s, where they took 1.3 s.

That price was misjudged. On a slower VM, with a busy coordinator of one core, `lab run national` could not upload its five million seeds in 150 s: the time between two reads includes other work, and each second of it cost ten.
A tenant may now save up a minute of that time, which is enough for the longest list, and has a tenth of a core after that. An attack so gets two cores for half a minute, and cannot repeat that for ten minutes.

### Raft's log is padded
etcd has no bound in bytes, and its count of entries cannot be changed while it runs. A smaller count would send a follower a whole snapshot after every hiccup, and a price for each kind of call mends only that call.
So every write brings one empty entry for each 32 KiB. After 5,000 changes to a record of 128 KB the coordinator had 759 MiB of its own memory, where it had 2,499. That also holds the garbage of those calls.

### A folder keeps room for small objects
Pausing earlier would break the rule of 90%, and no margin is safe against a hundred downloads that end together. So the store itself refuses a large object near its end, and the tenant that fetched it waits.
Four crawls of large bodies ran into a folder of 1.2 GB. Before, the disk filled, the worst share in 30 s was 26%, and 110 crawls never finished. Now the worst share was 99%, and all finished.
We first kept a twentieth of the disk, which the others had nearly used up within a minute. It is now a tenth, like the rule for quotas.

Frontiers now count towards quotas, since a small page can name a great many URLs. Seed lists counted already. An index counts only where it outgrows its records, so that what a tenant
is charged for ended crawls is still the sum of their `progress.bytes`.

### Why `attacks` missed its bar without an attack
It was neither the slicer nor the audit. The two crawls that share a host have no delay, so the host idles at each handover. A turn aimed to be twenty times as long as one, which loses 4.8% by design, against a bar of 5%.
And it fell short of that: a handover takes two round trips and we counted one, and the turn was rounded down to whole requests, often to half its length. So the machine's noise decided each run.

| the host is busy, on simulated time, with messages of up to | 1 ms | 2 ms | 4 ms | |
|---|---|---|---|---|
| before | 97.2% | 95.2% | 93.2% | |
| turns of forty handovers | 98.5% | 97.7% | 97.8% | a crawl behind a heavy tenant waited 7.6 s, which a test forbids |
| rounded up | 98.3% | 96.8% | 95.0% | |
| **and two round trips** | 98.4% | 97.4% | 96.9% | the longest wait for a turn grows from 0.37 to 0.58 s |

    go test ./internal/gate -run PassingAHostOn -v

Run side by side without an attack, the worst share was 94.0% before and 96.2% now. Under all ten attacks it was 91.3% before and 95.2% now.
Two other runs of all ten missed the bar, with 93.9 and 93.7%, and had start p99 of 3.1 and 2.5 s. Three to four times as many threads as cores were ready to run for much of those, and they have no run of the old program beside them.
Starts did not change: side by side under all ten attacks, p99 was 102 ms before and 115 ms now. The attacker keeps about three cores busy, and a start needs a core several times on its way. We take that for the cause, but have not traced it.
On a quiet VM of 8 cores, with seeds 41 and 42, both runs of all ten passed. The worst shares were 95.9% and 97.7%, and start p99 was 77 and 49 ms. Without an attack they had 97.4% and 97.0%, 29 ms, and the same stretch.
**With the attacker's limits lifted, seed 43 failed there.** The worst share was 87.2%, start p99 was 214 ms, and only 88% of the usable slots were busy. The workers and the coordinator took over four cores, and a full store paused the attacker after five minutes.
We did not then find out whether the slots idled for want of CPU, or because they were set aside for crawls that could not use them. [It was neither](#the-87-was-the-audits-error).

### What the gate could do without
We took nine of its mechanisms out, one at a time, to see whether widths had made them needless. Seven broke a test of a promise, since crawls that are seeded at one host still take turns on one connection.
The doubling of a turn's wait for a slot is gone, as no request waits for a slot any more. The two seconds before a host is granted exclusively again only save calls, which no test counts, and they stay.

## Later: rendering, deduplication and webhooks
A second search (`git show a22cef2:lab/reports/12-more-attacks-by-a-tenant.md`) found seven more ways, and has the figures. Most came from one wrong guess: that a bound on a count bounds bytes.
Sixteen calls, 2,000 URLs, 10,000 requests and 1 GB of records were all bounded, and the tenant chose what each of them weighed. Only the chosen options were built.

| what grew | other options | chosen, and why |
|---|---|---|
| calls to renderers, each with the crawl's seeds | Let renderers cache the terms: a tenant can overflow a cache, so the bound is needed anyway. Pace all calls by their bytes: that slows an honest crawl with 1,000 seeds | A crawl's calls together have 1 MiB, so one with 64 KB of seeds still makes 16. A failed call waits a second longer for each 8 KiB, up to 10 s |
| the renderer's own memory | Check each field that a page controls: the next one would be missed. Smaller bodies: large honest scripts would break | Every byte from the browser counts towards one bound, a header field counts as 256 bytes, and one command is encoded at a time. Lists are decoded into arrays. The heap has a soft limit. Large bodies still cost about 300 MiB a browser, so we raised what operators should allow |
| unsealed index entries | Refuse the lookup: honest downloads of running crawls would fail. Estimate them from the share of unsealed bytes: a crawl that begins with videos fools that | The leader sets a mark after each file's worth of entries, and seals up to the last mark but one. That needs no new field, and makes no short files |
| reading a base's unsealed entries again and again | Charge the time to the crawl: the scheduler still gives it every idle moment, and each lets it begin another long read | Their exact size comes from the log, and a worker reads only so much of them in 5 s. A lookup beyond that finds nothing, which costs only room |
| waiting events | A tree in place of the sorted slices | A delivery took the event out of eleven slices and put it back at the front of ten. It now touches only the one that changes |

`Retry-After` still holds for everyone. Keeping it to the crawl that got it would end that attack, but a site that is overloaded means all of us, and we cannot tell which it is.

## Later: what the second search left
Webhooks, retries and schedules were bounded in how many run at once, but not in how often. Each now has a pace for each tenant, which saves up enough for an honest burst.
The figures are from tests on simulated time. We did not repeat the attacks on real processes.

| what grew | the pace | before | after |
|---|---|---|---|
| POSTs to a site, from ten webhooks with 700 events each | 20 a second, and 5,000 saved up | all 7,000 at once | 5,400 in 20 s, and the last within two minutes |
| time for retries, in a loop for 20 minutes | that of uploads | all that it asked for | about 3 minutes |
| runs of 5,000 schedules that are due every minute | 25 a second, and 20,000 saved up | 5,000 a minute | 1,500 a minute |
| reads of unsealed bases on a worker | as before, but for each tenant | one tenant's reads kept another's base from being read | it is read |

    go test ./internal/... -run 'CannotFlood|RetriesOfATenant|AlwaysDue|CannotUseUp'

**Webhooks** had these options. Only the last was built.

| option | what speaks against it |
|---|---|
| Pass them through the gate | A receiver's owner expects events at once, and other tenants' crawls of that host would hold them up |
| Ask the receiver whether it wants them, when the webhook is made | It would end the abuse, but Standard Webhooks has no such call, so ordinary receivers would fail it |
| A pace for each tenant and host | We meant to build this. But a tenant can point any number of names at one site, and each new name would bring a new burst |
| **A pace for each tenant** | Its webhooks share it. One that makes more than 20 requests a second for hours reaches 100,000 waiting events, and loses the oldest |

The burst is large because 4,000 runs that end together are honest use. So a site can still get 5,000 requests at once, but 77,000 in an hour, where the attack's rate would have made 1.4 million.

**Uploads** stay as they are: the minute that they save up is what a list of ten million seeds needs. A retry is charged afterwards, so a long one is never slowed, and only the next ones wait.

**`Retry-After`** was looked at again, and stays. Each rule that ends the attack lets some crawl ask a site that has told us to stop:
one that binds only the tenant or the `user_agent` that got it, one that binds all only once a second tenant has had it too, and one that takes a default `user_agent` for the only true witness.
A site that is overloaded answers whoever comes first, and its owner is promised that this one answer is enough.
Keeping the provoking crawl away for longer than the others would keep that promise. But a tenant has 100 crawls, and to hold back the whole tenant would punish an honest one whenever a site is busy.

**Two sums were left without a bound.** One is the unsealed entries that a tenant's open downloads hold at a coordinator. Their size is known only once the log is read, and downloads of one crawl share them,
so a bound needs a count of each tail's users. A bound on the head's figures alone would refuse honest downloads of large crawls. The other is a crawl's 4 MiB of render state, which belongs in `frontier.Pool`.

## Later: the lifted tenant, and the last sums
These runs had six cores of a VM whose other cores were busy. All but the first kept their files in memory, since other work on its disk stalled the ledger for up to 8 s.

### The 87% was the audit's error
Seed 43 failed again, with a worst share of 88.0% and 88.6% of the usable slots busy. Both of our guesses were wrong. The workers reported all their slots in use, and the sites' log agreed: 254 of 256 had a request open.
The crawls that fell short had a weight of 1 or 2, and got just what the leader owed them, which was 0.17 slots for each unit. The audit thought it about 0.2, for two reasons.

- It gave an attack's crawl a weight only in those half seconds in which it had a request open. A crawl that is owed a sixth of a slot has none most of the time, so the 157 of `seed-hosts` had a fraction of their weight.
- It left out the attacker's crawls whose POST had timed out, but which had been made all the same. They had 13 slots on average, and 66 in a later run.

A tenant with a total weight hid both, since that is all it is owed however many crawls it has. Now each such crawl claims what it got on average, with a weight of 1, from its first request to its last.
That excuses no crawl more than a fair share, and an idle one lends its weight to no other. A test has a case for each. The same record now gives 98.3% of the slots busy and a worst share of 93.8%, at the shared host, in a run with two of those stalls.

    go test ./lab/audit -run AnAttacksCrawls

The audit still errs against the system while the attacker is being paused. That takes about 3 s for 2,000 crawls, in which those that are left rightly get more than their averages. So a giant seems to have 28% in its worst 30 s.

The run also showed 3,000 answers of 503 to the attacker. A call could wait for its check until just before its deadline, and then had no time left. It now waits for half of that, and gets a 429.

### The results
Seeds 51, 52 and 53 each had a run without limits, then one of 135 s without an attack, and then one with a new tenant's limits. The attacks kept five of the six cores busy. No node died.

| the attacker | start, p99 | stretch, p99 | worst share in 5 minutes | usable slots busy | largest worker |
|---|---|---|---|---|---|
| none | 24, 26, 25 ms | 0.91, 0.90, 0.91 | too short to say | 100% | 101 MiB |
| with a new tenant's limits | **60, 118, 81 ms** | 0.91, 0.91, 0.91 | 95.5, **94.6**, 97.0% | 99% | 317 MiB |
| without limits | **119, 114, 126 ms** | 0.91, 0.91, 0.93 | 96.5, 97.1, **just under 95%** | 96 to 97% | 419 MiB |

    go run ./lab/cmd/lab run attacks --seed 51 --set tenants.attacker=lifted --set judge.turns=0
    go run ./lab/cmd/lab run attacks --seed 51 --set only=none --set duration=135s --set judge.share_5m=0
    go run ./lab/cmd/lab run attacks --seed 51

**Two of the six runs failed the bar of 95%**, each for one crawl at the shared host, which answers in 50 ms and gets no rest. A worker whose core is never idle takes longer to follow one request with the next.
With seed 52 that gap grew from 0.3 to 2.1 ms, and a handover from 1.9 to 6.2 ms, so the host idled for 4.9% of the time in place of 2.2%. The promise of 90% has room for that, and we added no mechanism for it.

The runs have limits. A full store paused the lifted attacker after about four minutes. Its attacks use up its own calls, so at most 206 of the 260 seed lists and 1,887 of the idle crawls arrived.
The victim of `dead-port` is not in the shares. It had its host for 33 to 54% of the time, and waited up to 10 s at once, or 50 s against the lifted tenant.

### What starts wait for
| for 45 s, with 294 starts | the POST's answer, at the median | start, p50 | start, p99 |
|---|---|---|---|
| no attack | 2 ms | 15 ms | 28 ms |
| `slow-patterns` | 3 ms | 21 ms | 41 ms |
| `seed-hosts` | 4 ms | 6 ms | 120 ms |

So they wait mostly for the worker, and not for the coordinator. A worker has one core, and a start needs it about six times: for its assignment, two answers of the gate, a name, and a connection.
Under `slow-patterns` that core is never idle, and long work gives way only once a millisecond, which explains the 6 ms at the median.
Under `seed-hosts`, a runtime trace of one worker showed its garbage collector marking for 70 to 280 ms about twice a second. It ran in slices of 8 ms, and up to 22, and nothing of ours can make it give way.

| `seed-hosts` in its first 20 s, one run each | start, p99 | largest worker |
|---|---|---|
| `GOGC=100`, which workers have | 207 ms | 308 MiB |
| `GOGC=off`, so that only the memory limit starts a collection | 117 ms | 436 MiB |
| `GOMAXPROCS=2` | 636 ms | 299 MiB |

Those settings reached the coordinator too, and the attack, its sites and the cluster shared six cores, so this does not prove much. We kept neither: the first spends a worker's slack in memory, and the second did not help.
To stay within 3 ms, a worker would have to stop all other work while a crawl starts, and a tenant could then stop it by starting crawls. **So this aim is still missed.**

### The tenant that got a `Retry-After` yields
We had held that keeping a whole tenant away would punish honest ones. It need not cost them much, if it lasts only while another tenant wants the host. The answer itself still binds everyone, so site owners lose nothing.

| option | what speaks against it |
|---|---|
| Charge the closure to the tenant as time at the host | The queue gives any idle moment to whoever is there, and one request in the victim's rest closes the host again |
| Keep every tenant that has had one away for longer | A site that limits its rate answers so to all of them, and would then stand idle |
| Begin only at a tenant's second in a row, or double each time | The first leaves the others a third. The second costs an honest tenant most, at a site that is often busy |
| **The tenant that got the latest stays away for as long again, while another wants the host** | Chosen, and the only one built. The others get half of the host's time. Two tenants that took turns could keep it closed, [which was mended later](#tenants-that-take-turns) |

On simulated time the victim makes 500 of the 1,000 requests that it would alone. It first made 124 against an attacker that kept starting crawls, because the rule that keeps a connection for a resting crawl did not ask whether that crawl had to yield.
The gate holds this in memory only, so a new leader may let the tenant back early, once.

    go test ./internal/gate -run 'Provokes|NotProlonged' -v

### Sums, bursts and secrets
| what | other options | chosen, and why |
|---|---|---|
| unsealed entries that open downloads keep | Bound the number of crawls: honest downloads of small ones would be refused. Let a download read them again: they may have been sealed meanwhile | Each tenant's calls count the entries that they hold, once for each crawl. Beyond 128 MiB the next gets a 429. Sizes are known only after reading, so a tenant opens four archives at a time |
| pages that await a render, routes and classes | Shrink them with the frontier's budget: another tenant's frontiers would then cost a crawl its renders | They count in `frontier.Pool`, so frontiers make room. A tenant that has a quarter of it gets a 32nd of each bound. The examples in classes turned out to have no bound in bytes, and now have one |
| 5,000 webhook requests at once | A smaller burst, or a peak of 100 a second. We built the second, and dropped it: an honest receiver that comes back would need 40 s more for 4,000 events | Only one of a tenant's webhooks at a time spends what is saved up, so the site's own speed sets the pace. A silent receiver in that place leaves the others their 20 a second |
| webhooks' secrets in the store | Derive them from the cluster's secret: a change of that would silently sign with wrong ones | They are encrypted with a key derived from it. After a change, a webhook stops and says why. Crawls' `headers` stay readable, since workers need them |

### The paces on real processes
Each is one run of `fairshare up` with two workers, while another tenant started five crawls a second. Four such clusters ran side by side.

| the attack | what it got | the other tenant's start, p99 |
|---|---|---|
| ten webhooks to a site that answers in 10 ms | at most 114 requests a second for a minute, and then 20 | 17 ms |
| eight loops of `POST /retry` on a crawl of 60,000 pages | 1.2 cores for about 35 s, and then 0.19 with the other's crawls | 19 ms |
| 15,000 schedules that are due every minute | 0.3 to 0.75 cores for 80 s, and then 0.2. The coordinator reached 571 MiB | 49 ms |
| a new crawl with a banned `user_agent` every 2 s, and a `Retry-After` of 10 s | the victim made 199 requests in 80 s, of 400 alone, and 5 before the change. None fell into a closure | 15 ms |

## Later: a third search
[A third search](runs/attacks.md) found seven more ways, and has the figures. Two of the four that we mended were work that no turn paid for, and one was a scan that is now an index.

**A retry's named pages.** A holder takes a renderer's reply outside any share of its CPU. That had been safe only because a browser is far slower than a frontier, and the round that names a site's pages uses no browser.
Only the last option was built.

| option | what speaks against it |
|---|---|
| Take replies in the crawl's turn at the CPU | They would wait in memory, 16 for each crawl, and a tenant can make its own turns as rare as it likes |
| Name each host's pages once for each retry | It needs state in the holder and a new field, and a hundred retries still answer together |
| **The round waits 0.1 ms for each page that it names, in its turn** | An honest retry of 30 scripts on a site of 5,000 pages takes 15 s of a browser's time, and one of thousands of scripts on a large site takes hours |

**Trouble at an address.** The gate believed whatever any host said of its address. Checking which address had really answered would end the trick with two addresses, but anyone can rent a site on a shared server.
Ignoring trouble that only one tenant meets would let a small healthy site keep a weak server from being spared. So such trouble halves that tenant's part, and the whole address only once the others see it too.
These figures are on simulated time. The victim makes 83 requests a second alone, and the weak server can serve 20.

| | the victim, under the two attacks | a weak server with two tenants is slowed by |
|---|---|---|
| before | 5 and 3 | 1.34 |
| the part is narrowed for 30 s, and then freed at once | not comparable | 1.52, which is beyond our bar of 1.5 |
| it grows back by one a second | 18 and 36 | 1.31 |
| **and a part is narrowed only if its own times have doubled** | 43 and 61 | 1.34 |

    go test ./internal/gate -run 'OneTenantsTrouble|WeakServerIsSpared' -v

We had guessed that the slowest part is always the one to blame. But an attacker's fast answers lower what counts as unloaded, and the victim's usual times then looked like a doubling.

**What we left.** The brake could divide its limit among a tenant's crawls on one worker, but on a large cluster they are all on different workers, so only the leader could make it fair.
Browsers could run at the kernel's lowest priority, but honest renders would then time out on any busy machine; a renderer belongs on a machine or in a cgroup of its own.
And a tenant that is refused again and again looks the same whether it provokes that or not, so the rule that it yields stays, with its price of half of such a host's time.

## A bug that was found later

### S5: attacks by one tenant with default settings

All but one of these attacks had been mended by [the bounds on tenants](33-no-tenant-can-hurt-another.md). That one was a hundred crawls of 45,000 seeds each, with a delay of a minute.
Another tenant's crawl then had 10 of the 16 slots that it was owed.

Such crawls report far less demand than they have, so the leader took their demand for met. A crawl like that gets twice its booking as its rate, because it should never wait, and is not expected to use it.
These did. The rates on a worker of 64 slots came to about 140, and every bucket was filled at half its pace.

A flow that is in debt is now poured by its booking, and only a little more (`Flow.earning`). A polite crawl keeps its credit, and so its higher rate.
The victim then holds its 16 slots. With the whole attack, its sites and the cluster on four cores, it saves 71 of its 80 pages a second, where it saved 50.

**Test:** `TestCrawlsThatUnderstateTheirDemandLeaveANeighbourItsBooking`. **Cost:** on a full worker, a crawl that understates its demand waits for the leader to correct that.

#### Two more ways at the API
| how it showed | fix | test |
|---|---|---|
| Lists of ended crawls, and calls for ids that never were, made reads of the store that nothing bounded | Each tenant gets 2,000 such reads a second, and may save up 50,000 | `TestReadsOfEndedCrawlsArePacedForEachTenant` |
| One tenant's ended crawls pushed all others' out of a coordinator's memory, so their lists needed the store | The tenant that takes most loses its oldest | `TestOneTenantsCrawlsPushNoOthersOutOfMemory` |

#### Strangers' calls
Checked independently, a stranger who asked for `/openapi.json` on 1,000 connections kept users waiting for over 5 s. One who never read the answers held 8 GB of the kernel's memory, and one who asked for thousands of ranges of a dashboard's file took 1 GB of the coordinator's.
A tenant could do the same outside its own limits.

The answer to any call without a valid token or link is now paced, by address and in sum, and by its bytes. Only that answer waits, so a stranger behind the operator's proxy delays no user. The dashboard's files are served whole.
In the same flood, users' calls take 3 ms at the median, and 0.4 s at worst. **Tests:** `TestStrangersCallsArePaced`, `TestFloodOfStrangersGetsFewBytesAndDelaysNoUser` and `TestFloodOfHealthChecksIsSlowedAndNeverRefused`.
**Cost:** during a flood, the dashboard may not load for whoever shares its address, or for anyone if it comes from four addresses or more.

#### Tenants that take turns
Only the tenant that got a host's latest `Retry-After` stayed away. So two tenants whose `user_agent` a site bans kept it closed, and a third made 2 requests in ten minutes.
Now all that got one of the last eight stay away too, if those followed each other closely, but only while a tenant that got none wants the host. A site that refuses everyone is treated as before.
**Test:** `TestTenantsThatTakeTurnsAtProvokingRetryAftersCannotKeepAHostClosed`. **Cost:** an honest tenant whose `Retry-After` is followed at once by another's waits that one out twice too.

#### What stays open
[The known issues](../docs/known-issues.md) describe each. These tests were expected to fail, and [four of the rows have been dealt with](79-five-more-bounds.md) since.

| what | why | test |
|---|---|---|
| The rate of strangers' connections | A caller is known only after its handshake, and pacing by address would hold up every user behind a proxy | `TestStrangersConnectionsArePaced` |
| A coordinator's cores | Each tenant has bounds, and their sum has none. The longest honest list needs the whole burst | `TestTenantsCannotTakeACoordinatorsCores` |
| Waits at a shared host | Politeness allows no second connection, and a `Retry-After` binds everyone | `TestNoTenantKeepsAnotherWaitingAtAHost` |
| Narrowing a widened host | A slow answer may be the site's own trouble, whoever gets it | `TestOneTenantsSlowAnswersNarrowAWidenedHostForNoOther` |
| Passing a quota | What is stored must be committed | `TestAFastTenantStopsAtItsQuota` |
| Webhooks at a bystander | Standard Webhooks has no step in which a receiver consents | `TestASiteThatForbidsUsGetsNoStreamOfWebhooks` |
| A renderer's threads, and its only browser | The first needs a cgroup, and the second another browser | `TestAPageCannotRunManyThreads`, `TestAHostilePageOnTheOnlyBrowserDelaysNoOtherTenant` |

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
