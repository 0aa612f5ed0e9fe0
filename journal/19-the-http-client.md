# 19. An HTTP client of our own, which keeps the bytes as they came

An archive should hold exactly what a site sent, and a site should see exactly the requests that we count. Go's `net/http` gives neither, so we wrote a small HTTP/1.1 client.

## The problem
The spike (`git show 4718f21:spikes/peers/RESULTS.md`) recorded the wire by wrapping net/http's
connections, for 65 us a page. Speed was only part of what was wrong with that:

- net/http silently sends a GET again when a reused connection fails before the first byte. To a site that
  read the request and hung up, that is a try too many, and one with no rest before it.
- It keeps two goroutines and two buffers for each idle connection.
- It refuses malformed headers that browsers accept, and an archive wants those pages.

## Options
A 30 KB page over loopback on one core, the site's own work included, three runs
(`go test ./internal/fetch -run '^$' -bench Fetch -benchmem -cpu 1`):

| | us | allocations |
|---|---|---|
| ours, keeping the bytes | 14.5-16.4 | 10 |
| net/http, discarding them | 21.9-23.9 | 42 |

The gain in time is smaller than we had guessed from the spike: some 3% of a page's cost. The control
is the reason to keep it. The price is a parser to maintain, so it is fuzzed against `http.ReadResponse`
and against itself fed a byte at a time. There is no HTTP/2, which has no form in WARC.

## Telling a stale connection from a site that hangs up
Both look like end-of-file after our request.

| rule | fault |
|---|---|
| always send again | the site that hangs up is asked twice |
| never send again | each expired keep-alive costs a URL one of its three tries |
| look before writing (one non-blocking read) | misses a close that crosses the request on the way |
| **and then, at end-of-file, ask the kernel what is unacknowledged** | Linux only; elsewhere that race costs a try |

A site that had read the request acknowledges it in its FIN. If `SIOCOUTQ` still counts our bytes, the
FIN was sent first, and sending again is safe. A reset proves nothing, so it counts as a try. We changed
the code to send again always, to skip the kernel's count, and to skip the look; each made a test fail.

A later `real-day` (seed 4101) failed its audit on one URL of 1.7 million. It always answers 503, and was given up after only two requests that the site saw. Its last try failed within 8 ms, a second after the answer before it.
A busy lab web closes idle connections after a second, which is also the default delay, so we take it for this race: the request reached the site's kernel, and the server closed without reading it. The error's text was not kept.
We first gave last tries a new connection. The repeated run then lost another such URL's first try in the same way, and failed again.
On one connection the two cases cannot be told apart, so we weighed what to do about a kept connection that ends without an answer:

| rule | requests that the site sees, for a 503 that met the race | for a page that hangs up |
|---|---|---|
| it is a try | 2 | 3 |
| it is no try, and the next has a new connection | 3 | 4, against the contract |
| it is no try, and kept connections are used as ever | 3 | no end, since the control before each retry leaves a kept connection |
| **every retry has a new connection, and if the second request is answered, the first was no try** | 3 | 3 |

The second request is the evidence that the first could not give. Only a page that hangs up once and then answers with errors gets four requests. If the crawl changes its holder between the two, the first counts.
New connections for all retries also save the pages of a server whose kept connections never work.

Some servers say 408 as they close an idle connection. If that crossed a request, it was archived as the page, since 408 is not trouble. On a kept connection it now counts as no answer.

## Any certificate is accepted
Expired and self-signed certificates mark the sites that are about to vanish. The crawler has no secret to
lose except credentials that a user put into a URL. So there is no verification, and TLS 1.0 and old
ciphers are allowed. **An archive therefore does not prove that a page came from its host**; someone on the
path could have supplied it, as with plain HTTP.

## What one crawl cannot do to another
- *Idle connections.* Plain LRU lets a crawl of a million hosts flush everyone's connections. The victim is
  the oldest connection of a crawl that holds at least the mean number.
- *DNS.* A limit on concurrent lookups would be a queue for dead names to fill. There is none: a lookup
  runs in the slot of the fetch that needs it. Missing names have their own table and evict no live one.
- *Memory.* Whether a compressed page is small cannot be read off gzip's trailer, which the site writes.
  `capture.Heavy` decompresses up to 512 KiB to find out, and the result is kept for the link search.

## Truncated records keep their bytes, even where a validator objects
We wanted two things of a response that was cut short: that its record holds exactly what arrived, and
that `jwarc validate` (0.37.0) accepts it. We assumed that `WARC-Truncated` would see to the second. It
does not: of our first nine truncated or broken examples, jwarc rejected eight.

| the response | jwarc's complaint |
|---|---|
| ends with its connection | none |
| has a `Content-Length` | that the body is shorter |
| is chunked | `EOF reached before end of chunked encoding` |

The options were these:
1. Rewrite the site's header, or forge a last chunk. Every reader is content, but the record is no longer
   what the site sent, which is the one thing that an archive promises.
2. Give the record a type other than `application/http`, so that jwarc does not look inside. Nor would the
   indexers that go by that type.
3. Add the media type's optional `version` parameter to truncated records. jwarc compares lengths only
   when the type is exactly `application/http; msgtype=response`; it still verifies both digests.

We took 3. It changes none of the site's bytes, and settles the second row. **The third row stays: jwarc
faults a record whose chunked body was truncated.** The standard allows such a record, and gowarc's strict
mode reads it as an opaque block with a correct digest. Likewise, jwarc and we disagree about the payload
digest of a body whose chunks are malformed: ours ends at the damage, and the record keeps all that had arrived.

Interim (1xx) responses are the one thing that we drop, since readers would take the first status line for the page's.

    FAIRSHARE_JWARC=$(scripts/jwarc.sh) go test ./internal/capture -run 'Jwarc|Gowarc|Wire'
