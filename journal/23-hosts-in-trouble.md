# 23. Hosts in trouble

A request fails. Is the page bad, or is its host down? This file tells how a crawl decides that, how long it waits, and what the waiting costs.
The rules as users see them are in [the manual](../docs/fetching.md#hosts-in-trouble). [47](47-a-head-as-the-control.md) has today's design.
It is in the order of events. Several of the rules below were replaced in the end: see [the order of requests](#the-order-of-requests-in-place-of-rules-about-429).

## The problem, and how we knew
Our first contract gave each URL three tries, which took 3 s. Our synthetic web never failed for longer, and the audit took `failed` for an answer, so every check passed.
Then a spike made sites fail for a while (the spike `faults`†). Every crawl ended as `finished`:

| trouble | part of the site in the archive, with three tries | now |
|---|---|---|
| robots.txt answers 500 at first | 0%, after 0.3 s | 100% |
| no site can be reached for half a minute | 49% | 100% |
| a site answers 503 for half a minute | 59 to 61%, with the 503s saved | 100% |
| a site resets connections for half a minute | 80 to 90% | 100% |
| a site answers 429 beyond four requests a second | 25% | 100% |

## The earlier design: tries across holders
Tries first lived in the holder's memory, so each holder began again. A check saw a URL asked 11 times across 8 suspensions, and a crawl that never finished while it was
resumed every 0.7 s. Finishing the retries before letting go was too slow for a suspension, which has 2 s, and the frontier's entries are written only once. A field in the log would have raised
the format. So the head got a map of tries, with room for 128 URLs, under 2 KB. That map remains. What is known of hosts is too large for the head, and is in the log.

## The options
| | result |
|---|---|
| More tries: forty, 2 s apart | It saved the pages, but hammered the sites, and one dead image held a crawl for 78 s |
| Rest the host, and test it by fetching a page that was saved before | The best evidence, but it breaks the promise that only uncommitted work is fetched again. [Built later](#what-cannot-be-decided), and removed |
| Rest the host, and test it with robots.txt | 49 of 400 pages archived, when the site served robots.txt through five minutes of 500s. Many real sites do |
| **Rest the host, and test it with another pending URL, or with robots.txt if there is none** | 400 of 400 |

In the chosen design a URL's first failure counts as one try, and puts its host in trouble. The host then gets one request after each rest. The URL is tried again only when the host has answered
a request that began after the failure. So an outage of any length costs a URL at most one try, and that is refunded once the host is clearly down. The partition judges by the *end of a visit*, and not by its results, since a borrower reports
a good page only after storing it, and such a late success would end trouble that began after it.

Each further rule is there because the design lost pages without it. These figures are from the simulation in `trouble_test.go`, with the rule taken out:

| rule | without it | with it |
|---|---|---|
| Each probe is taken from twice as far down the queue | 200 bad pages in a row look like an outage: 1 of 2,001 good pages after ten minutes, and the host would have been given up | all, in 176 s |
| A host that has answered first rests for 50 ms, not 1 s | that crawl takes 411 s | 176 s |
| 429, and 503 without `Retry-After`, widen a gap between requests | at four requests a second, 58 to 87% are refused, and up to 80 of 400 pages are lost | 2% refused, none lost, at 83% of the allowed rate |
| A host gives a URL one more try for every two that failed and then worked, up to ten | a host that fails a quarter of all requests at random loses 6 to 50 of 500 pages | none, in ten seeds |

The refund came later, from the seeded fault tests. A page that has failed is the first to be asked for when its host is back, so it is also the first to meet the next outage. Two outages and one `Retry-After`
used up a page's tries in 4 of 600 seeds. A page's first `Retry-After` is now no try either, and 1,500 seeds then passed, those four among them.

A rest is three quarters of the time that the trouble has lasted. Doubling, as BUbiNG does, would resume just *after* as long again as the trouble lasted, in the worst case.

## Giants
A resting host leaves the frontier's window, and wants nothing of the gate, so it takes no place from a live one and counts as no demand. It still costs about 1 KB, since one of its URLs is in hand.
Putting that URL back would have meant finding the host again by a sweep of the hosts on disk. We bound the number instead: once a window's worth of hosts rest, no new host is let in, and those whose
patience is over are given up at once. That is the one exception to "only when the crawl has nothing else to do".

| `lab run dead-hosts`: 5,000 pages that link to 100,000 dead hosts | requests in the run | late by | workers' CPU | peak memory |
|---|---|---|---|---|
| every dead host probed on its own schedule | 537,111 | 92 s | 149 s | 213 MiB |
| **a host that never answered rests 100 ms for each host in trouble** | 213,682 | 29 s | 78 s | 133 MiB |
| the same site without dead hosts | | 3 s | | |

That is one run each, on a busy machine, with workers of 512 MiB and one core. The live pages keep their pace: they are all saved after 70 to 75 s, against 66 s without the dead hosts.
**The crawl still ends late**: by 17 s when it ran alone, by 29 to 55 s in the whole workload, and by 86 s on an overloaded VM, where a worker reached 304 MiB. With three tries it was 9 s later than its twin.
The cause is that bound. At most 16,384 hosts wait out their 10 s at once, which is 1,600 a second, and those that are left at the end get a last probe.

## What it achieves
| real processes on one machine | archived | requests to a host while it was down | resumed within |
|---|---|---|---|
| `site-trouble`: 33 crawls, eleven kinds of trouble, for 30 s | 100% | at most 13 | 22 s |
| the same, with holders killed | 100% | at most 11 | 20 s |
| the same, with holders killed and ten minutes of trouble | 100% | at most 17 in five minutes | 256 s |
| `dns-trouble`: names, and then the resolver, fail for 30 s | 100% | | 24 s |
| `cut-off`: one worker, and then all, reach no site for 30 s | 100% | | 22 s |

Ten minutes without a resolver, with workers killed meanwhile, at first lost 13% of that workload's pages. Once every worker had been restarted, none knew a site that had answered, so none could tell that the fault was ours.
Workers now pass such sites on to each other, and the same run archives 100%.

In the simulation a host that is down for five minutes gets 15 requests, or 26 from a crawl with 16 connections, also when the holder changes every 23 s. The bound is for each crawl, and the
requests that were open count towards it, so a crawl with more than 20 connections exceeds our target of 30.

## The price
| a small crawl, at the default politeness, with | is late by |
|---|---|
| an image host whose name does not exist | 0 s |
| one that resets connections, answers 503, or whose name fails | 9 s |
| one that drops packets, stays silent, or whose name times out | 13 s; **23 to 24 s** for the second of two crawls, which take turns there |
| three pages of thirty that always fail, the last page among them | 13.7 s |

Our target was 15 s. The silent host first cost 63 s, since a fetch may be silent for a minute. Now an embed's host that has never answered gets 10 s for its robots.txt, and one that is always slower than that is lost.
**Crawls that share a host whose requests time out miss the target**, since they take turns there. Once its robots.txt has failed twice in a row, the gate lets one crawl's request be the probe for all that wait.
The failing pages first cost 14.8 to 20.6 s, when the last try came 6 s after the second. It now comes after 4 s.

- **One case cannot be decided.** If a site serves robots.txt while its pages fail, and five or fewer of its URLs are left, that looks exactly like a few bad pages. They get their three tries over 6 s, and the errors are saved, with a warning.
- A seed that always answers with an error, or more than five bad pages at the very end of a host, hold the crawl for two to four minutes. Twenty hold it for half an hour, since each gets its first try as a probe, after a longer rest. More than about 25 hold it for `host_patience_s`, and are then given up.
  We looked at this again and left it: an outage of a site that still serves robots.txt looks the same, and would cost those pages.
- So does a seed whose robots.txt always answers 500. We count that as a site that has answered, since otherwise ten minutes of that trouble would cost the whole crawl.
- The partition grew by about 900 lines.

## The wait for embeds
`embed_wait_s` gives hosts up by the same path, for another reason: the crawl has nothing left but embeds at other sites' hosts. The simple reading was a timer that starts at that moment.
But a site with 5,000 images on a host of their own, at the default delay, needs 83 minutes for them with nobody in its way, and would have lost all but 600. So the clock stands still while
the crawl has a request open at a well host, and each visit takes the crawl's own delay off it. What remains is time in line behind other crawls, `Crawl-delay`, `Retry-After`, and trouble.
The clock is committed every 5 s, so a crawl ends however often it moves. Its URLs are failed without a turn at the host, which it might never get.

## Wrong guesses
- We meant to keep patience by host. But a well site often has a few `https:` links to a port where nothing listens, and each such crawl would have waited an hour. Patience goes by scheme, host and port, and so does giving up.
- We meant to try a failed URL again as the probe. A single bad page then looks like an outage for ever.
- We expected three tries to be enough once they were counted only on a well host. A host that fails at random is well between its failures.
- We expected the probes of dead hosts to be negligible, as their number grows only with the logarithm of the time. Five probes each for 100,000 hosts kept a core busy.
- We expected the head of the queue to be the only place where an exclusion matters. A page that was excluded between two tries first caused a probe, and, once that was mended, kept its crawl from ever ending.

## To repeat it
    go test ./internal/partition -v -run 'Outage|AlwaysFail|LongRun|LimitsItsRate|Flaky|Dead|Embeds'
    go test ./internal/faulttest -run OutagesOfSites
    go run ./lab/cmd/lab run site-trouble      # and dns-trouble, cut-off, dead-hosts; each file says how to add kills and ten minutes

## A later fix: the slower pace outlasts the holder
An independent run of `site-trouble` with kills (`--seed 2 --set random_faults.at=2s`) saved a 429 as a page. A URL's tries were carried to the next holder, but the
host's slower pace was not, and nor were the extra tries that a host earns by recovering. So the new holder began at full speed, and spent URLs' last tries on refusals of its own making.
We had tested rate limits and changes of holder, but each by itself. Together, with a limit of four requests a second and a crash every 2 to 11 s, 22 of 30 simulated crawls lost pages, the worst 104 of 200.

Not counting a 429 as a try would have mended that one run, but not sites that limit their rate with 503, as nginx does by default. Both figures now go into the log with the host's trouble, and
none of the 30 loses a page (`go test ./internal/partition -run WhenTheHolderChanges`).

## Two more fixes from the seeded tests
- **A neighbour's memory could cost a crawl its pages.** When we [charged resting hosts to the worker's pool](33-no-tenant-can-hurt-another.md), a crawl counted as crowded as soon as one of its hosts rested while the pool
  was full. A crowded crawl gives a host only 10 s, so about one run in ten lost a seed. A crawl may now always have 256 hosts resting.
- **A probe that began during an outage counted against its host**, if it timed out just after the web had returned. One run in about fifty of one seed gave up a healthy host so. A failure is now excused if the web was
  down at either end of the request.

## A later fix: three defects that other shapes of site showed
An independent check (`git show a22cef2:lab/reports/09-independent-check.md`) crawled tiny and chain-shaped sites, and sites with other kinds of limit. No outage in which robots.txt failed too cost a page. These three things did harm.

**Passing 503s brought a crawl almost to a stop.** A refusal makes the gap half as long again, and a good answer takes 1/128 off it. So at a host that refuses more than one request in fifty
*whatever our pace*, the gap grew to its bound of a minute. Our test of a flaky host used 502, which slows nothing, and our flaky sites in the lab were too small to show it.

| 500 pages, of which some are refused at the first try, with 503 or 429 | with 502 | before | now |
|---|---|---|---|
| one in thirty, no delay | 33 s | 186 s | 37 s |
| one in ten, no delay | 38 s | 5 h 10 min | 44 s |
| one in five, no delay | 46 s | 7 h 52 min | 63 s |
| one in five, default delay | 641 s | 7 h 52 min | 706 s |

Only the effect of slowing down tells such a host from a rate limit. A limit refuses us only at a pace that it has never kept up. So the crawl notes the best pace that the host has kept from one refusal to another, over at least 20 pages.
A refusal at a gap half as long again as that ends the slowing, until three requests fail in a row. We first judged by the time from a refusal to the next good answer. But a limit that counts by the second
answers at once if we were refused just before the second ends. It was then taken for a flaky host, refused 63% of our requests, and cost two pages.

**Rate limits saved 429s as pages.** A retry waits for a good answer from its host, and so it comes at the very moment when a limit has just been used up. With a limit of one request a second, real crawls with several connections
archived as little as 7% of a small site. Now a host that has served a page which it had refused, or that refuses robots.txt, is known to limit our rate. Its 429s then get ten tries, ever further apart, and each slows it further.
So that this can become known, a page's last try waits for the host's new pages, which costs no time. At first only 429s waited so. A site that was down for five seconds in every eight then lost a page whose three tries had each met the start of an outage, and now all do. A page that always answers 429 at any other host still gets three tries. Of 32 simulated crawls under slow limits 13 lost pages, and now none of 300 does.
With real processes, one run of three such sites then archived every page, up to five minutes late, with 79% of the requests refused.

**A page on which a crawl hangs was not always waited for.** If robots.txt is served while pages fail, a few pending pages are taken for bad ones, and all that lies behind them is lost with them. Seeds were exempt, but
a seed that had only redirected counted as served, so its target was not. That is mended, and the next page of a chain is now waited for as a seed is. In a sweep of such outages, chains lost pages in 118 of 195 crawls before, and in 7 now.
The price is two to four minutes for a chain whose last page always fails.

We also weighed never believing robots.txt after a 429 or a `Retry-After`. It would save the last pages of a site that limits by the minute and exempts robots.txt, but a few pages that always answer so would cost minutes, and not 15 s.

    go test ./internal/partition -v -run 'RefusalsThat|SlowRateLimit|WholeCrawlHangs'
    go run ./lab/cmd/lab run small-sites-in-faults

## A later fix: a new holder asks twice too
One run of 250 storms of failing routes gave up a healthy host. Its new holder's first request met the last second of an outage, and timed out when the web was back. A host gets a second, short request after
one time-out, but that rule counted the earlier holder's failures too, and so did not apply. It now counts this holder's.

That seed still failed once in 160 runs. An outage had been noticed and had ended, all within the second request, so that neither end of the request saw it. A worker now goes on excusing failures for
the 10 s after an outage in which a connection can still time out.

## A later fix: a rate limit that two holders each see half of
`lab run small-sites-in-faults --seed 9105` saved 429s in place of pages in 2 of 349 crawls, at sites that allow one request a second. One archived 2.5% of its site.
A host counted as limiting our rate once it had served a page that it had refused, but why a page had failed is not committed. So a new holder saw the page served, learnt nothing, and gave later pages three tries.

We simulated 160 shapes of such a site, with one early change of holder.

| the rule for "this host limits our rate" | shapes that lose a page | a few pages that always answer 429 |
|---|---|---|
| it served a page that this holder saw refused | 7 | cost seconds |
| or it answers 429, and has served any page that had failed (chosen) | 1 | cost seconds |
| or it answers 429 for two pages | 0 | cost from 5 minutes to over an hour |

The shape that is left has six pages, and exempts robots.txt from its limit. One page's last try is sent before another's success is known. The crawl warns with `url_blocked`.

That fix, db13e87†, did not mend the run that it was meant for: the seed's tries had been refunded, which hid that it had been refused. fc1f4ba† added a fourth way to learn of a limit, and mended seed 9110.
By then we had four ways to set one flag, each from one miss.

## The order of requests, in place of rules about 429
Each fix so far had been tested on the shape that had failed. So we first wrote a test that draws everything at random: sites of 2 to 15 pages in three shapes, 1 to 16 connections, delays up to 3 s,
three latencies, and up to three changes of holder. It lost pages in **one in ten** crawls under a quick rate limit, and found a defect that no check had: 29 of 1,000 crawls had not ended after an hour.

The requests showed two causes, and neither has to do with what a holder remembers.

- **A retry came at the worst moment.** It waits for a good answer from its host, and so it follows the very request that has used the limit up. At a limit of half our pace, every second request is refused, and the retry is always one of those.
- **robots.txt took the one request allowed.** It and the page took turns as the probe, each after a rest. When the rests had grown long enough, robots.txt was served, which ended the trouble, and the page that followed at once was refused. That can go on for ever.

So we changed the order (661a296†). robots.txt follows a failure at once, and so meets the same trouble. The page follows the rest. At a host that has refused us, a last try is made alone, and not within 3 s of a good answer.
And there is one lesson to learn, whatever the status: *failures here pass*. It is a count, which grows when a page that had failed is served, or when robots.txt fails too. Each gives the host's URLs another try, so nothing needs to be refunded.
The count is committed in the same step as the page that taught it, so a new holder has both or neither. The flags `limited`, `refused`, `faulty` and `counted` are gone, and so are the refunds.

| incomplete crawls, of 1,000 | before | now | with a saved page as the control |
|---|---|---|---|
| a limit whose window is 0.5 to 3 s | 96 | **0** | 0 |
| the same, with robots.txt exempt | 69 | **0** | 0 |
| a limit whose window is 3 to 20 s | 58, and 29 more did not end | **0** | 0 |
| the same, with robots.txt exempt | 460 | 348 | 11 |
| an outage of up to a minute | 0 | 0 | 0 |
| the same, while robots.txt is served | 143 | 141 | 0 |
| down and up by turns, for 2 to 6 s each | 26 | 10 | 15 |
| the same, while robots.txt is served | 78 | 62 | 15 |

The steps, for the first and third rows: robots.txt right after the failure, with a rest after it, left 13 and 14. A pending *page* that serves as the control uses the limit up just as robots.txt does, and a rest after any
good answer left 0 and 5. Those five had a seed that was served after many probes, which counted as one failure that had passed. It now counts as an outage.

Those figures are for the seeds that we worked with. Of 4,000 new ones, nine still lost a page in the third row. In four, robots.txt kept taking the one request of a limit that was longer than our rest, so the rest
now grows with the host's tries. In four more, two pages had recovered, which earned nothing while we counted requests and not pages. That leaves **3 of 10,000** in the third row, and none in the first, second and fifth.
In those three at most one page had recovered, and a well site may have one such page beside its bad ones. The last column was measured before these two changes.

Two changes cost little time, and save more pages. A last try waits while *any* of the crawl's own hosts has work, so an image host's last files now outlast an outage of any length that the crawl outlasts. And tries after a 429 span 12 s and not 6 s.
A few pages that always fail still get three tries, and add at most 13 s. `lab run small-sites-in-faults` passes with seeds 9105 and 9110.

One case got slower. Under a limit of one request in 5 s that counts refused ones too, and with a crash every 47 s, 60 pages took 12 to 22 minutes, and now take 21 to 22. Nor did the code shrink. With the next section it grew by 60 lines.

    FAIRSHARE_SEEDS=1000 go test ./internal/partition -v -run SmallSitesLose | grep incomplete

## What cannot be decided
In every loss that is left, the page failed three times, and the host gave a good answer between the tries. The test checks just that. A well site with a bad page gives the very same answers to the very same requests,
and there we must stop after three tries and 15 s. So no rule can do better without making other requests, and we weighed each:

| a further request | why not |
|---|---|
| A page that is saved already, whose response we drop (1e2db9a†, removed in f1c01a3†) | It works, as the table shows, except against flapping. But it breaks the first promise in every crawl whose last page is bad. The lab's audit found that at once |
| HEAD for such a page | Most servers build the page for it, and a site's log shows a saved page requested again. Not built |
| A good page that we keep uncommitted for the purpose | Any page may be the last good one. So every crawl would commit a page late, and a chain would commit a page before the one that links to it. Not built |
| A URL that does not exist | We make up no URL. And a 404 may come from the same front server as robots.txt. Not built |

We kept the promise. The crawl warns with `url_failed` or `url_blocked`, and names a URL. If the promise is ever relaxed to allow a few such requests, the first row is the design to take.

We had guessed that a saved page as the control would need none of the other rules. But it uses a rate limit up like any other good answer, so the order of requests matters either way.

A 429 says outright that the fault is not the page's, so we also tried more patience for that status alone. Of 600 tiny crawls under a slow limit that exempts robots.txt, 206 are incomplete today.
A wait of 24 s before the last try left 176, and taking one page that is served after a 429 for proof of a limit left 182. Both together left 137, and a wait of a minute did no better. A third of those limits answer 503, which neither helps.
That mends a third of the loss, brings back a flag that we had just removed, and would make a page that always answers 429 cost half a minute. We kept neither.

## Proof of the web, in place of a second opinion
`RoutesFailInAStorm`, seed 221, still gave up a healthy host in about one run of 300. One cut of our route met the host's first request and another its second, and each ended before the worker had noticed it.
Three fixes had each widened the time in which a failure is excused. But all took the web to be there until it was shown to be gone, and that takes seconds.

Giving up cannot be undone, so it now needs proof the other way round (bf93392†). Every host gets a last probe. Some other site must have answered the worker, or taken a connection, in the half second before it, and again after it.
A busy worker has that proof for nothing, and an idle one opens two connections. Only a cut that begins and ends between the two can still mislead it. Seed 221 then passed 600 times. A cluster that no site has ever answered has nothing to compare with, and a dead seed must end there too.

Since no crawl now gives a host up after one failure, the gate can pass on the first failure at a shared host, and not only the second.

| `lab run dead-hosts`, late by | before | now |
|---|---|---|
| a shared image host that is silent, drops packets, or whose name times out | 23 to 24 s | **12 to 13 s** |
| one that resets connections, answers 503, or whose name fails | 9 s | 10 to 11 s |
| three pages of thirty that always fail | 12.7 s | 11.8 to 13.2 s |
| 100,000 dead hosts, beyond the same site without them | 36 s | 40 to 57 s |

That is one run before and two now, on a very busy machine. The last row is still a miss, and the last probes add 7% to its requests. The bound on resting hosts is not its only cause. The holder makes nearly all of the 220,000 requests on its one core, and a profile shows
no hot spot: a sixth goes to DNS, a sixth to connecting, and a sixth to the partition's loop. Giving a host up after one request would halve that, but would lose its pages to any passing fault, so we did not.

## A later fix: a long gap, and a host whose address is forgotten
An independent check with real DNS found crawls that never asked their host again, without any fault of ours and without a warning. A visit began the host's gap when it was lent. But the gate forgets the address of a host that nobody has wanted for 3 s,
and the next turn then only looks it up. So once a gap was longer than that, every turn was a lookup, which began another gap. Any slow rate limit did it. All our simulations of trouble had run without addresses, as `--connect-to` does.

A visit that made no request now gives its gap back. Beginning no gap for a turn that may be a lookup would be shorter, but under `--connect-to` that turn does make its request.
We ran the partition's other tests of trouble once with addresses too, and found nothing more.

    go test ./internal/partition -run LongGap

## A later fix: bad pages after an outage
The same check saw a site of 20 pages end 200 s late, after an outage of 15 s. The outage earns every URL more tries, and each further refusal of a page that always answers 503 made the gap half as long again, so that a last try waited a minute.
We simulated 200 such crawls, each with two pages that always fail and four that fail once, and ran the test of small sites beside it.

| a page that is refused again widens the gap | the crawl takes: median; 90th percentile; worst | incomplete under a slow limit; the same with robots.txt exempt |
|---|---|---|
| each time, as before | 145; 199; 306 s | 0; 172 of 500 |
| only with a 429 | 66; 84; 245 s | **7**; 180 of 500 |
| **three times at most** | 70; 94; 246 s | 0; 172 of 500 |

With 3,000 seeds the chosen rule loses just as many crawls as the old one, in each of the eight kinds of weather. What is left is the ten tries, 4 s apart, and in the worst runs probes that happen to be bad pages, each of which lengthens the rest.

    go test ./internal/partition -run EverMore -v

## A later fix: a refusal counts once its page is served
"Three times at most" did not last. In `mixed-storm`, seed 17020, a site of 40 pages with four bad ones had not ended after 700 s. And sites that allow one request a second were asked only every 4 to 20 s.
We simulated both, and found three causes. Two of them were not what we had guessed.

- **The count of three was the holder's**, while the gap was committed. So each holder let the same bad pages widen it again.
- **The wait before a last try began again with each holder.** A new holder knew of no good answer, so it asked for robots.txt, and then left the host alone for up to a minute. With a new holder every 30 s, the crawl asked for nothing else, for ever.
- **The slow sites had several hosts under one limit.** We had blamed the first burst of refusals, but a host in trouble is not slowed again, so a burst already counts once. One host took 161 s for 125 pages.
  With three, each is refused now and again whatever its own pace, because of the others. That happens more often than once in fifty, so each gap grew to its bound.

A page's first refusal still widens the gap at once. A later one says nothing yet, since the page may be bad. If the page is served after all, the gap becomes at least what that refusal asked for.
So a bad page widens the gap once, under any number of holders, with nothing to count or to undo. A gap also shrinks with the time that it takes, to a third in two minutes.
And once only last tries are left, their time is committed, which raised the format to 6.

The first two columns are for 40 crawls of 45 pages, of which four always fail and ten fail once, with an outage of 15 s. The third is for 12 crawls of about 125 pages on three hosts, under one limit of a request a second.
All rows but the first have the shrinking with time, the committed time, and the doubled wait that is described below.

| a page that is refused again widens the gap | seconds: median; 90th percentile; worst | the same, with a new holder every 30 s | shared limit: median, and pages lost of 1,500 |
|---|---|---|---|
| three times under each holder, as before | 115; 622; 1,259 | most had not ended after an hour | 1,092 s; 112 |
| never | 124; 154; 217 | 137; 164; 380 | 1,147 s; 56 |
| at its second try | 158; 352; 452 | 320; 491; 1,062 | 408 s; 0 |
| by half of the gap at the time, when it is served | 140; 232; 315 | 175; 274; 379 | 543 s; 297 |
| to what the refusal asked for, when it is served | 126; 179; 242 | 144; 181; 361 | 754 s; 14 |
| that, or at once for a 429 | 126; 179; 268 | 144; 187; 409 | 514 s; 23 |
| **that, or at once if more than five pages are being refused again** | 137; 196; 268 | 160; 270; 447 | 478 s; 24 |

The limit answered 429 in the second to fifth rows, and 429 or 503 in the others. Waiting for a page to be served is too slow when a burst has left many pages refused, as they use up their tries meanwhile.
Believing a 429 mends that only for 429: with eight hosts under a limit that answers 503, it lost 538 pages of 2,700, where the old rule lost 321 and the chosen one loses 254. So the chosen rule asks how many pages are refused, and not how.

A gap that grows more slowly may not have found a slow limit by the last try, and 2 of 1,000 small crawls then lost a page. So the shortest wait before a last try now doubles with each try that the host has earned, from 3 s to 30 s.
Committing that wait at every host cost pages too, as a second wait after a change of holder sometimes outlasts a slow limit: 107 of 300 crawls were incomplete, against 95. So it is committed only where it is long.

| incomplete crawls, of 3,000 | before | now |
|---|---|---|
| a quick limit, with robots.txt exempt or not; a slow limit; an outage | 0 | 0 |
| a slow limit, with robots.txt exempt | 983 | 976 |
| an outage, while robots.txt is served | 405 | 405 |
| down and up by turns | 20 | 20 |
| the same, while robots.txt is served | 158 | 157 |

With lookups of addresses the counts are within two of these, and no higher than before. The price is that a host with a true limit of one request in 8 s refuses 3 or 4 of the last twenty requests, and not none, and that crawl takes 8 minutes and not 7.

**A shared limit is only half mended.** Such a crawl takes four times as long as the limit requires, and with eight hosts it saves 5 to 9% of its pages as refusals, with a warning, where it saved 9 to 12%. Crawls that share a limited host have the same trouble.
No rule for one crawl at one host can end that, since the refusals do not depend on its own pace. It needs one gap for all who share the limit, which only the gate could keep.

With real processes, `mixed-storm` now passes at seed 17020, and its ailing sites end at most 169 s late. Shared limits did no better there, and in one way worse. When 20 crawls embed a host that allows 12 requests a second,
the crawl with the most refusals has 47% of its requests refused, where it had 42% (medians of 18 runs each). Such a limit can also cost a whole host: one whose robots.txt is refused for 10 s has never answered, and is given up, with a warning.
That took the 20 embeds of one crawl in 2 of those 18 runs, and in none of the 18 before. Sites of eight hosts under one limit lost hosts both before and now: 50 to 75% of their pages were archived, and now 62 to 88%.

So a host that responds with 429 now gets 120 s, as a silent seed's does. The contract gives it 10 s, but that was meant for dead hosts, and this one is alive and asks us to wait.
The price is that a third party which always answers 429 adds two minutes to each crawl that embeds it. A limit that answers 503 cannot be told from a dead host, and still gets 10 s.

We expected that to save the sites of eight hosts too, and it did not: 50 to 88% were archived. The hosts that had answered took all that the limit allowed for over two minutes, and the others' last probes
then went out just after the last page, while the limit was still used up. A last probe now counts only if the crawl had no answer within 3 s before or after it. On simulated time nine such crawls in ten gave up hosts, and now none of 300 does.
With real processes, one run of three such sites then archived every page, up to five minutes late, with 79% of the requests refused.

    go test ./internal/partition -run 'LetACrawlEnd|Standstill' -v
    FAIRSHARE_SEEDS=3000 FAIRSHARE_ADDRESS=192.0.2.1 go test ./internal/partition -v -run SmallSitesLose | grep incomplete

## Bugs that were found later

### L2: passing trouble at a site cost tiny crawls their last pages

**How it showed.** A site served robots.txt while its last pages failed for half a minute, or allowed one page in twelve seconds. The crawl saved the errors and finished,
with 25% to 75% of the site. Eight hosts under one rate limit had 5% to 9% of their pages saved as refusals.

**Cause.** A URL was tried again once its host had answered another request, and robots.txt served as that request when no page was left. A 429 spent a try like any other failure.

**Fix.** Where nothing tells a bad page from a bad host, the crawl waits.

- A last try needs another page to have been served since the try before. Without one, the host is in trouble, and its URLs take turns as the probe until its patience ends. robots.txt is no longer a probe.
- A quick crawl would have no page left by the time of a last try, so it keeps one back while a URL is being retried. A bad page therefore stays quick if even one good page follows it.
- A 429 spends no try and is never saved. Pages that are refused again and again wait behind the host's new ones. A 503 counts the same once the host has served a page that it had refused three times.
- Each URL's tries, its next due time and whether a page has been served since are in the log, for 16,384 URLs. They were in the head, for 128, without the time. So a new holder
  neither begins the tries again nor skips the wait. Failures of robots.txt count as tries of the page that waits for it, and are carried over with them.

| incomplete tiny crawls, on simulated time | before | now |
|---|---|---|
| an outage, while robots.txt is served | 13.5% | 0 of 2,000 |
| a slow limit, with robots.txt exempt | 32.5% | 2 of 3,000, both with 503 |
| down and up by turns | 0.7% | 0.3% |
| the same, while robots.txt is served | 5.2% | 0.3% |

At first a new holder slept through a retry that it found while lending, since nothing woke it for the due time. `TestContractOfTrouble` showed that, and `TestANewHolderIsWokenForARetryThatItFindsWhileLending` now does.

It was checked independently, with thousands of random small crawls under a holder that sleeps until it is woken. None hung, but five things were mended:

- A quarter of the crawls with a bad page among good ones waited for an hour, and now about 1% do, whose last page to be asked for is bad. On several connections all other pages were under way before the bad one failed,
  so a host's last page now waits for them, for 4 s at most. After two bad pages a probe used up the last good one, so pages that have failed now probe for 15 s first.
  Ending the trouble at once instead lost pages of 2% of flapping sites. For the same reason several pages with 503 before the last still wait.
- While a refused page waited up to a minute for its retry, the status said `politeness`. It says `host`.
- Hosts that share a limit and refuse with 503 lost pages in 3 crawls of 60, and now in none. A run of refusals earned more tries only if the probe that ended it had been refused itself.
- A site that was down for five seconds of every eight, robots.txt included, lost a page in 6% of simulated crawls, and failed `TestContractOfTrouble`. Retries every 4 s kept in step with it, and robots.txt was no longer asked for.
  Later retries now have growing waits, since a cycle of three fell into step too. And robots.txt is asked for again after a page has failed: its answer still shows nothing, but its failure earns more tries.
  A few in a thousand still lose a page if their holder changes every few seconds.
- With a short patience, bad pages whose last try was still to come were given up after two requests. They now get their third first.

Their tests are in `internal/partition/sleep_test.go`, and `TestHostsThatShareARateLimitLoseNoPage` has more seeds. A crawl on several connections ends about one request later, and ten tries take 54 s where they took 34.
Of 1,000 tiny crawls, about 5 of flapping sites and 2 under a slow limit with 503 are now incomplete, where the same seeds gave 4 and 0.

**What is left.** A site that fails a page three times, and serves another in between, cannot be told from a well site with a bad page, and such a page must stay quick.
`TestASiteThatFlapsInStepWithOurRequestsLosesNoPage` is expected to fail.

**Tests.** In `internal/partition`: `TestPagesThatMayNotBeBadWaitForTheHostsPatienceAndNoLonger`, `TestHostsThatShareARateLimitLoseNoPage`, `TestSmallSitesLoseOnlyPagesThatLookBad`,
`TestCommittedTriesCountUnderTheNextHolder` and `TestTheTriesOfHundredsOfURLsCountUnderTheNextHolder`. In `internal/faulttest`: `TestNoPageIsLostWhileSitesServeOnlyRobotsFilesAmidAStormOfFaults`.

**Cost.** A crawl whose last page always fails, or any of whose pages always answers 429, ends `host_patience_s` late: an hour by default, where it was 13 s. That costs the site about 25 requests.
Its `limit` is `host` meanwhile. The URL then counts as failed, with `host_given_up`, and its error response is not in the archive. The same happens to any other bad page whose last try was still to come.
The log has new fields, and tries in older heads are still read.

#### Why the rest cannot be mended
This is all that one of the incomplete crawls saw, under a limit that refuses with 503 (seed 104 of "a slow limit on pages"). robots.txt was served throughout.

| at | asked for | answer |
|---|---|---|
| 0.1 s | `/0` | 200 |
| 0.2 s | `/1` | 503 |
| 2.2 s | `/1` | 503 |
| 6.3 s | `/2` | 200 |
| 9.3 s | `/1` | 503 |

A well site whose `/1` always fails gives exactly these answers. A crawl decides by the answers alone, so it does the same at both sites. At the well one, the contract gives `/1` three tries and saves the last, and that must stay quick.
So at the other it saves the error too. No further evidence can be had: every other page is saved and may not be asked for again, and robots.txt shows nothing.
Other times for the tries do not help, since for any schedule there is a site that is down at just those three moments. More tries, or longer waits, make the loss rarer, but every crawl with a bad page would pay for them, and no finite number ends it.

With `FAIRSHARE_SEEDS=1000`, 14 of the 3,000 crawls in the three weathers that can lose pages are incomplete. In seven of them, the lost pages were the only ones that ever failed, so the argument applies as it stands.
In others some other page had failed and then been served, which is a hint. We tried letting the first such page earn its host a fourth try, where now it takes two. That left 11 incomplete.
But a well site with one flaky page and some bad ones then no longer finished within the 45 s that `TestContractOfFetching/retries` allows, so we did not keep it.

This argument was checked independently, by reading. It rests on two rules of the contract, that robots.txt shows nothing and that a saved page is never asked for again, and it holds under them.

### worker 1: a crawl that had left a worker without a route still rested its hosts

**How it showed.** A new crawl was placed on a worker that reached no site, and was moved after 11 s. Its new holder then waited 7.6 s more before its first request.

**Cause.** The failures on the first worker had lengthened the host's rest, and the next holder carried that on.

**Fix.** If the last failure was excused, because its worker reached no site, a new holder probes the host at once.

**Test.** `TestANewHolderDoesNotSitOutARestThatOneWithoutTheWebBuiltUp` in `internal/partition`.

**Cost.** While the whole cluster reaches no site, each change of holder adds one probe for each host in trouble.

### worker 2: a crawl stood still among 100,000 dead hosts

**How it showed.** `lab run dead-hosts --seed 7303` left a crawl unfinished after 370 s, and its live pages stood still for 200 s. Three quarters of its holder's CPU went into `history.putTrouble`.

**The cause.** Beyond 32,768 remembered hosts, each failure walked all of them in search of one that may be forgotten. While all were in trouble it found none.
The loop is older than the other fixes, but the same run had passed before them, in 234 s.

**The fix.** A failure looks at 32 hosts at most, from a random place. It adds only one, so the number still falls. The run passes in 155 s. The cause was found and the fix was tried independently.

**Test.** `TestAFailureLooksAtFewOtherHostsAndTheirNumberStillFalls`. **Cost.** While nearly all hosts are in trouble, those that have recovered are forgotten later.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
