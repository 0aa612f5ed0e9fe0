# One tenant's API calls must not delay another's

A new crawl's wait begins with a POST, so a coordinator that is busy with someone's polling loop breaks
the promise about starts before the scheduler has seen the crawl. But honest use is heavy too: 300 new
crawls in a second, or thousands of crawls polled. A limit that answers 429 to those is itself a missed start.

Each tenant therefore has a turnstile for reads, one for writes and one for downloads: a bound on calls
running, a rate, and a queue. A call over the bounds waits behind that tenant's own calls of that kind. It is
refused only beyond 4,096 waiting, or after 10 s.

    GOMAXPROCS=2 go test ./internal/api -run '^$' -bench Flood -benchtime 1x

One tenant calls over 512 connections as fast as it can; the table shows a neighbour's status calls. The
operator has no bounds, so its flood is the "none" row. The flood, the coordinator and the neighbour share two
threads, on a machine that had other work. One run each.

| flood | bounds | flood's calls a second | neighbour p50 | p99 |
|---|---|---|---|---|
| status of one crawl | none | 15,900 | 33 ms | 62 ms |
| | turnstile | 5,000 | 0.6 ms | 30 ms |
| list of 1,000 crawls | none | 270 | 2,760 ms | 3,520 ms |
| | turnstile, a flat price for a list (7cd67eb) | 313 | 0.5 ms | 213 ms |
| | turnstile, charged by the reply's size (f4745d6) | 54 | 0.5 ms | 3 ms |

**Wrong guess:** that a list could have one price, 21 status calls. At that price the flood still filled
both threads, and only the bound on running calls helped. The price cannot come from `limit` either, since
one crawl with 10,000 seeds is as long as a list. So a call is charged afterwards, one call for each 8 KiB of
JSON. Pacing happens after a call has got its place to run; otherwise the whole queue would pass before the
first debt was recorded.

**Not explained:** the p99 of 30 ms under the bounded flood of status calls. It was 29 ms before the change too.

**Not covered:** the bounds are per coordinator, there is none over all tenants together, and calls with a
wrong token have no tenant to be charged to.
