# W1: a response was archived under another URL, in another tenant's crawl

**How it showed.** A site answered one request twice. The second response was saved as the next URL that anyone asked of that site, or became its robots.txt.
From then on the connection was one response behind, and a page that one tenant had fetched with a password landed in another's archive.

**The causes.** Before reuse we looked at the socket, but TLS reads ahead, so the leftover lay in its buffer. And any crawl could take any idle connection,
while no look can see a response that has yet to be sent.

**The fix.**
- Connections and TLS sessions belong to a *line*: one crawl and one origin.
- The look before reuse reads through TLS. A reader beneath it follows the records' lengths, so half a record is noticed too.
- A line on which a site has sent too much keeps no connection for two minutes.
- A robots.txt that was fetched with cookies is no longer passed to other crawls at a widened host, since a tenant can choose which cookies it collects.
- Each webhook has connections of its own, since a stray answer could have confirmed another tenant's event.
- No failure names the private addresses of a host, of the worker or of its resolver any more.

Answers from DNS stay shared, since no tenant has a say in them, but only whole ones (W3). Cookies, headers and a browser's state were each crawl's own already.

**What HTTP/1.1 does not allow.** If a site sends its first extra response only after it has received the same crawl's next request, and the true answer is not right behind, nothing tells it from the answer. Browsers share that limit.
`TestAnExtraResponseThatWaitsForTheNextRequestIsNotTakenForItsAnswer` shows it, and is expected to fail.

**Tests.** `TestWhatTLSHasReadAheadIsNotTakenForTheNextResponse`, `TestAConnectionServesOneCrawl`, `TestATLSSessionServesOneCrawl`,
`TestASiteThatHasAnsweredTwiceGetsANewConnectionForEachRequest` and `TestARefusalDoesNotTellWhereAnInnerNameLeads` in `web/fetch`, and
`TestRobotsFetchedWithACrawlsOwnHeadersIsNotPassedToOthers` in `partition`, `TestAFailureDoesNotNameTheOperatorsAddresses` in `pipeline`, and `TestAConnectionServesOneWebhook` in `courier`.

**The cost.** One connection and one full handshake for each crawl, origin and worker, where crawls on a worker shared them. On loopback a request with a full handshake took 2.5 ms, with a resumed one 1.2 ms, and on a kept connection 0.06 ms, for both ends together (`go test ./internal/web/fetch -run xxx -bench Handshake`, one run on a busy machine).
A host that many crawls embed sees more idle connections, but no more requests.

**Checked independently.** Idle connections are bounded in number for all crawls together, and no crawl can choose another's line. Three things were mended:
- An extra response that crossed the next request on the network was believed. An answer acknowledges its request in TCP, so on Linux one that does not is now no answer (`TestAResponseThatCrossedARequestIsNotItsAnswer`).
- Of two responses that came together on a kept connection the first was saved, though it may have been the extra one. The page is now asked for again on a new connection, which costs it one request (`TestOfTwoResponsesOnAKeptConnectionNeitherIsBelieved`).
- A distrusted line, or a full pool, closed a connection for each request, and each held its port for a minute. At about 470 requests a second no crawl would have had a port for that address. With 1,000 ports, 5,000 of 6,000 requests by 2,000 crawls failed. They are now reset, and none fails (`TestAConnectionForWhichThePoolHasNoRoomIsReset`).

## Why the rest stays open
Take two sites, and a connection on which we have asked for A, read its answer, and then asked for B. The first site answers B with the bytes X. The second sends X as a further answer to A, at the same moment, and is slow to answer B.
Both have received our request, so even TCP's acknowledgements are the same. An HTTP/1.1 response names no request, and a site need not echo any field that we add. So whatever we do with X, we do for both sites.
If we save it, the second site's page is wrong. If we do not, no answer on a kept connection can ever be saved. Waiting for a further response does not help, since the second site may take any time, or never send one.

So the only fix is a new connection for each request, to every site. On loopback, for both ends together, a request takes 0.07 ms on a kept connection, 0.83 ms with a resumed handshake, and 2.5 ms with a full one
(`go test ./internal/web/fetch -run xxx -bench Handshake`, one run). On the web each page would also take two or three more round trips, and every site would pay for the handshakes.

We built that, by having `idlePool.add` keep nothing, and the test passed. `lab run cost` fell from 1,933 to 1,669 pages per CPU-second, and over HTTPS from 1,835 to 1,000 (medians of three runs each).
That alone would have been a cost to record. But it also broke the promise of shares, without any fault. A site sees no open request during a handshake, so a crawl that its connections bound cannot get its demand:

    go run ./lab/cmd/lab run four-slots --set 'groups.*.site.tls=1' --set groups.chain.site.latency_ms=15 --set duration=325s --set judge.share_5m=0.9

| the worst share | kept connections | one for each request |
|---|---|---|
| in five minutes, with that command, in three runs | 95.3% to 95.4% | **89.3%** in each |
| in 30 s, with the workload's own latency of 30 ms, in five runs | 96.1% or more | **89.5%** in one, and 94.2% or more in the others |

That is on loopback, where a round trip takes no time.
So the fix was undone. Its bug would hit every quick HTTPS site, whereas this one needs a broken site, and harms only that site's pages in one crawl. HTTP/2 ties a response to its request, but has no form in WARC.

This argument was checked independently, by reading. It holds for kept connections. To keep them is a choice, which it does not prove.

## Connecting ahead failed too
We then built a client in which each connection serves one request, and the next is made in the background and waits in the idle pool. A request waits for one that is on its way. A used connection is reset, so it holds no port.
The next connection was begun either *during* a request, as soon as that was sent, or *after* it, once its connection was closed. With both, the test of this bug passed.

The shares are from the command above, with one run on one core and one on three, on a busy machine. For the other rows, a crawl with one connection asked an HTTPS site on loopback that answers in 15 ms.

| | kept connections | during | after |
|---|---|---|---|
| the worst share in five minutes, on one core and on three | 93.6%, 92.9% | **87.4%**, 91.1% | **84.3%**, **85.1%** |
| the same in 30 s | 93.4%, 92.1% | **86.7%**, **just under 90%** | **83.1%**, **84.1%** |
| pages per CPU-second in those runs | 774, 613 | 452, 395 | 447, 361 |
| connections for 200 requests | 1 | 201 | 201 |
| of those requests, how many were answered while the site had a second connection | 0 | **200** | 0 |
| 503s among 200, at a site that allows a client one connection | 0 | **200** | 0 |
| connections for 20 requests, at a site that closes idle ones before our rest is over | 20 | 40, of which 20 were never used | the same |

Connecting during a request hides most of the handshake, if there are cores to spare, though its worst share in 30 s was still under 90% in both runs. And it breaks what [we promise sites](../docs/site-owners.md#what-we-promise): that a crawl uses one connection by default, and that `Crawl-delay` always means one.
A site that enforces this then serves no page at all. The lab's audit did not notice, since it counts requests. Eleven tests of `web/fetch` failed too, most of them because they count connections or need a kept one.
Connecting after a request keeps that promise, but hides nothing from a crawl that does not rest, so it breaks that of shares as before. Neither was kept.

No other moment is left. If a handshake overlaps the request before it, the site has two connections. If it does not, a crawl without a rest has no request open while it lasts.
Connecting after a request only for crawls that rest would leave the bug in the others, and would cost every site a handshake for each page. We did not build that.
