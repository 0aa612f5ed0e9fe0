# 65. Short rests

One news article of real weight, with 79 URLs, took 80 s, because a second of rest followed every thumbnail. The site was idle 99% of the time, and stretch could not see it.
The new rule is in [the manual](../docs/fetching.md#politeness). This file is about making the gate keep it.

The measure is a site whose pages take 50 ms and whose files take 10 ms, with 42 shared files and 36 images in each article. `lab run news-day` has sites like it.
The machine was shared and overloaded, and the cluster had three cores.

| | a second after each request | short rests |
|---|---|---|
| one page | 80 s | 3.9 to 4.1 s, of which the rule itself needs 3.8 |
| each of 20 articles | 40 s | 2.0 s |
| a server with 300 ms for every file is busy | 23% | 26% |

## Two counts in place of one
A request occupies a connection until its rest is over. A page also occupies one of as many *places for pages* until the delay is over. Both are counts, at a crawl and at a host, so the
old argument for "no more than the boldest" carries over: the least of several crawls' rests is the rest under the least of their bounds.

An end therefore travels with the time that the server took, and not with its rest, since the gate must work it out again when the boldest crawl leaves. An unknown time is a huge one, which gives the full rest with no further rule.

| question | chosen | what lost |
|---|---|---|
| how the gate knows what a turn is for | The crawl says whether embeds are next, and a ticket says whether it allows pages | Finding out in the turn wastes a ticket each time. Resting within the turn, as an 11-line prototype did, idles a shared host |
| pages in one turn | Several, as before, but the turn is recalled when embeds turn up | One page a turn would double the visits and handshakes of a giant's borrowers |
| crawls with full rests, beside a quick one | Each of their requests counts as a page | Otherwise twenty old crawls, or one refused tenant's, could fill the quick crawl's short rests: 25 requests a second where they had one |
| who waits for a page | They rest in the same queue, and the fair queue's clock stands while embeds fill the gap | A second fair queue. With a running clock, all who wait fall equally far behind, and weights are lost. Now weights of 10 and 30 get 137 and 411 pages beside 13,207 embeds |
| the round trip | The kernel's least for the connection, on Linux; elsewhere none | The time to connect includes our own scheduling, and would shorten rests just when we are overloaded |

Real round trips were first met in `national-day`, on separate VMs. There 130 rests, among the national crawl's million requests, were too short. The five that the audit printed lacked 0.5 to 4 ms of 900, each after robots.txt.
Our reading is that a new connection has only one or two samples, and that the request travelled faster than those. A fiftieth of a response's time is now kept as slack. We did not run that workload again.

## Short rests must not multiply
A widened host or a crowded address has one quick connection. Any other request *holds* a connection for the full rest, although its crawl may go on after a short rest on another one.
So a wide host with room serves every crawl quickly, and a full one gives what it gave before, and 25 requests more.

Giving the privilege to one host of an address would have kept exclusive grants there. But a site's `www` would then keep it from its `static`. So an address with two quick hosts is given out by tickets.
A page with its images on a second host of the same address takes 2.9 s, against 2.3 s on separate addresses.

## Refusals
They outlast the host's claims in a small record of their own, since a national crawl meets too many to keep whole hosts for ten minutes. A 403 for robots.txt counts too, though many buckets give one to everybody: we cannot tell it from a firewall's.

## What the simulations found
`FAIRSHARE_GATE_SEEDS=2000 go test ./internal/gate -run PagesAndEmbeds` adds embeds and refusals to the storms. It showed one wrong guess in a fifth of the seeds: that places for pages need no counting
while no user of the host is quick. A quick crawl that has just left still has a page there with a short rest.

## Requests that are given up under load
On overloaded cores, a crawl had asked again after 164 ms of a rest of 400. A request that is cut keeps its rest, and 700 ms more. But the lease was checked before connecting, and a starved worker can take seconds
for that. It then sent a request that the gate or the lender had already taken for ended. Now the lease is checked again just before the write. This was found by reading, and that run was not repeated.

A slow answer to a frozen worker, and a `Retry-After` whose reader dies, cannot be mended. They are now among [the limits](../docs/limits.md).

## What else a small crawl waited for
| | before | after |
|---|---|---|
| the end of a crawl, from the last response to `finished` | 30 ms | the same |
| the download | 25 ms | the same |
| `fairshare crawl`, from its start to the first request, with a browser | 0.7 to 1.0 s | 0.4 s. The trial browser is gone, and the real one starts beside the coordinator |
| the same, from the last response to its exit, without a browser | 0.25 to 0.45 s | 0.1 s. It polls at a fiftieth of the time so far |
| a render | 1.0 s, which is all Chromium's | the same |

A render could overlap the fetching of images. We left that, because a page that meets a missing image asks for other things than a reader's would.

## On a busy cluster
`news-day` ran once, at cdad4af, with 30 workers on 8 cores. It was shortened: 7 minutes with 3 of warm-up, the leader killed after 5, files of 2 KB, sites of 2 to 10 pages, and no group `outlet`.

| | median | p99 | of |
|---|---|---|---|
| an article, from its submission to `finished` | 14.1 s | 50.5 s | 627 |
| a site | 39 s | 202 s | 398 |
| a start that no name or site holds up | 21 ms | 47 ms | 997 |
| stretch | 0.96 | **1.38**, against a bar of 1.2 | 1,284 |

Every other check of the audit held. We then read the requests of the 32 crawls whose stretch was over 1.2.
- Six last asked a third party, 10 to 11 s after their start. In the three that we read in full it never answered, and was tried seven times. That is the patience for a site that has only an embed. The ideal crawl gives such a site no time.
- Eleven ended 3 to 10 s after the last request that the sites saw. That fits a third party that refuses connections or whose name fails, but the record cannot show it.
- The other fifteen were slower at their own host. Two that we read had gaps of 0.2 to 0.6 s between embeds. We guess at a shared address, and have not checked.

A shorter patience would meet more of the bar, and lose the embeds of a third party that is down for a few seconds. We kept it. Not tried: remembering, across crawls, that a site has been dead for long.
