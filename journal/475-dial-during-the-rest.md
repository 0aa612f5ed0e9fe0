# 475. Dial during the rest

## The problem
A polite crawl can never make up for lost time, since its next rest counts from its last answer. Each request must lose one round trip: half on the way there, and half on the way back.
A new connection loses one more for TCP, and one for TLS. Since the check for surplus answers, every second to fifth request by HTTP/1.1 had a new one ([4509](bugs/4509-polite-crawls-dial-after-their-rest.md)).

## The options
| | |
|---|---|
| drop the check | 54 ms lost for a request, and a site's late answer is saved as another page |
| carry the doubt over to the next visit | not built: a page's links would wait for several rests |
| dial as soon as the site has hung up | not built. The connection would idle for a whole rest, in which servers time it out and one with a single thread serves nobody else. A crawl of a million hosts would dial each once more after its last page |
| hand out turns early | not built: a turn chooses its URLs, and the last page's embeds are not known yet |
| **dial just in time** | chosen |

A visit knows when its own next request is due. Between visits, the crawl's table announces its next turn at the host (`gate/announce.go`). It does so only while URLs wait there, and the crawl takes its turns as they come. So a crawl that lacks slots dials nothing in vain.
A page that [must be the first on its connection](501-a-page-is-first-on-its-connection.md) has a kept one replaced in the same way.
The dial begins as long before the request as the line's quickest dial took, and 10 ms more. It first waits for the site to hang up on the old connection, so the site never counts two. A request that comes sooner takes the dial over.

## The numbers
The round trip is 50 ms, and the machine was shared. The figure is the time that each request lost, as the site saw it.

| | 059d430 | ecf4331f | now |
|---|---|---|---|
| TLS, a delay of 500 ms | 52 ms | 83 ms | 52 ms |
| no TLS, delays of 300 and 600 ms | | 63 ms | 52 ms |
| the same, at a site that closes each connection after its answer | | 102 ms | 52 ms |
| the same, at sites that close a connection which has no request within 30 to 200 ms | | 63 ms | 52 ms |

The last row's sites closed in order, by a reset, with 408 and with 400. While spares still idled for long enough to meet that, none of 36 crawls lost a page, got a warning or asked for a page twice, and no site had two connections at once.

## What failed
- **We first dialled three times as long ahead as the last dial had taken,** and 50 ms more, to allow for busy cores. An independent check showed that this runs away at a small server. A TLS handshake waits for a free process, our idle spares took the processes, and so each spare came sooner than the last.
  Thirty crawls held 97% of a server's eight processes, where ecf4331f held 28%, and each visitor waited 0.8 s. Now they hold 32%. A dial on a busy worker is late more often for that.
- We first threw away whatever a spare had met before its request was due. The same check showed that this lost a 503 with `Retry-After`, which some servers send as they accept a connection. A refused dial, a 429 and a 503 are now the request's outcome.
- We first treated a spare that the site had closed like a kept connection that has failed, after which the line keeps none. The last row then lost 100 to 105 ms, with four times the connections. Now the line only gets no spares, for ten minutes.
- An answer that the site sent before the request arrived was at first trusted on a spare, as it is on a new connection. But it may be the site's farewell.

## A new connection also lengthened the rest
A short rest is three times the server's time, which is the request's time less a round trip. A connection's first request had nothing taken off, since one handshake may be far off ([715](bugs/715-short-rests.md)). So each new connection cost three more round trips before the next embed.
The worker now remembers the shortest round trip of all of a crawl's connections to an origin. Only the very first request has nothing taken off. That is also safer: a connection whose few samples all met a queue or a pause used to shorten its rests by three times that delay ([5320](bugs/5320-slow-handshakes-shorten-rests.md)).

## Where the rest of the loss goes
We had the workers log four times for each request of the group `steady` in `real-target`, and joined those with the sites' log. The network had no delay.

| mean ms for a request, and at p99 | idle cores | 30 workers and the lab on four cores, 98% busy |
|---|---|---|
| from the site's last byte until the worker has read it | | 12.7; 120 |
| from there until the rest begins | | 0.2; 1 |
| from the rest's end until the request's goroutine runs | | 9.7; 99 |
| from there until the request is sent | | 4.5; 119 |
| until the site has read it | | 2.7; 49 |
| in all | 2.5; 18 | 29.8; 252 |
| requests | 184,616 | 15,217 |

So on idle cores a crawl loses 2.5 ms beyond the round trip, or 0.2% of its share. On full cores nearly all the loss is two waits for a core, which cost the same within a visit (9.0 ms) and between two (10.5 ms). The holder and its table add next to nothing.
The fourth row is dials that were late. That run still had the longer lead, so this row may be higher now.
That explains a median share of 97% to 98% on busy machines. A VM whose host takes a fifth of its CPU should wait in the same two places, but we have not measured one.

The first row could be won back by counting the rest from when the kernel got the last byte. We did not build that. `TCP_INFO` gives that time in ticks, which can stand still in a paused VM, and an error there shortens a rest. It would gain 1% of a share, on full cores only.

## What is left
- A borrower dials ahead only within a visit, since it is not told of the next.
- At a shared host a ticket comes 50 ms before it is due, so only that much of a handshake is hidden.
- A `POST`, a second try and a crawl without `keep_alive` dial for themselves, since a site must not be able to drop their requests.
