# An HTTP client of our own

The spike (`git show 4718f21:spikes/peers/RESULTS.md`) recorded the wire by wrapping net/http's
connections, for 65 us a page. Speed was only part of what was wrong with that:

- net/http silently sends a GET again when a reused connection fails before the first byte. To a site that
  read the request and hung up, that is a try too many, and one with no rest before it.
- It keeps two goroutines and two buffers for each idle connection.
- It refuses malformed headers that browsers accept, and an archive wants those pages.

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
