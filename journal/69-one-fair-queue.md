# 69. One fair queue for hosts and addresses, and a page's head start

## The problems
- An address had a queue of its own, which charged every turn one second and let eight newcomers go for each other turn. A stream of new crawls left older ones 25% of it, where they were due 77%.
- A newcomer went first for one request. With [short rests](65-short-rests.md) a news page is 79 requests, so beside another crawl of its site it got half of the host, and took twice as long.
- After each turn of a tenant that was ahead, all its crawls at the host were ranked anew, one by one.

## The design
`fairQueue` is now generic. A host queues claims in it, and a crowded address queues crawls. It has two levels, tenants and their crawls, so a turn costs a logarithm.
What only a host needs (the division by what each crawl can use, and idling for one with a longer delay) is in `choose.go`.

A newcomer goes first for its first turn. If it has short rests, it also does for its first page and for embeds, up to 100 requests. Those that have made the fewest go first.
It is charged as for any turn, so one that stays makes up for it. Most do not stay, and what they take is lost to the others.

So that loss is bounded directly, by two leaky buckets of the server's time. The promise of a share leaves 30 s in five minutes. All newcomers together may be 20 s ahead, and a fortieth of the time is forgiven, which makes 27.5 s.
One tenant's may be 17 s ahead, and the last 2 s of each bound are only for first turns. A newcomer whose rank comes gives its part back.
That replaced three rules: two newcomers in a row at a host, eight at an address, and a usage for each tenant's first turns.

At an address the scarce thing is its one quick connection. It is kept for one newcomer at a time, and so is the last free connection, which the others would otherwise hold for a second.

| | before | now |
|---|---|---|
| one page alone; beside a crawl of its site, of another tenant, of its own, and of its own with weight 100 (real processes, three pages each) | | 3.9 to 4.0 s; 3.8 to 5.0 s |
| the same, when that crawl is one second old and a newcomer too (one page each) | | 5.5 to 5.6 s |
| older crawls' part of a crowded address beside a stream of new ones, of which 77% is due | 25% | over 69%, which the test demands |
| a crawl's share beside an endless stream of pages, from one tenant or from a thousand | | over 90% |
| start at p99 among short crawls that need 86% of a host; the same where a handover takes 56 ms | 0.39 s; 1.74 s | 0.30 s; 0.99 s |
| of 400 mixes of delays, those that leave a crawl under 90% of its share; of its part of the turns | 12; 0 | 12; 0 |

    go test ./internal/gate -run 'Newcomer|APageIs|OlderCrawls' -v
    go test ./internal/gate -run xxx -bench 'Mixes|Rush' -benchtime 1x

The real pages were those of a news site with 78 embeds that answers in 10 ms, on a shared machine. What a page still loses is the wait for the second that follows the other crawl's last page.

**The price.** A tenant has the head start for about four pages in a row at one host, and then for one every three minutes. Further pages share the host by weight. More would break the other crawl's promise.

## What failed
- **Ranking a newcomer that has no head start like any crawl.** Its latency is not known, so it was taken for 200 ms at an address whose requests took 3 s, and older crawls had 59%. At an overloaded host all of 115 requests were for robots.txt. It now waits until it is due two turns of the server's mean length.
- **Scaling that wait by the tenant's total weight.** A tenant with 100 new crawls then got less than its part. The tenant's usage already does the scaling.
- **Limiting such a crawl's credit while it waits.** Its rank then moved with the clock, and it never came.
- **The second request first, for every crawl.** Where messages are slow, that turn takes all of a short crawl's pages, and is never paid for. The crawl that stayed fell from 100% to 72%.
- **No head start while the tenant is ahead.** A tenant whose crawl has its whole total weight is always ahead, so its own new page waited for over 15 s. It now goes before its tenant's other crawls.
- **Charging a page's second and its embeds both.** They overlap, and the third page in a row took 7.7 s.
- **Keeping only the quick connection for a newcomer.** Between two of its turns the others took the address's last connection for a second, and the address fell from 31 requests a second to 11.
- **Charging each embed at an address for the connection that it happened to get.** Among 40 crawls some had a quarter of the mean. All now pay the mean.
