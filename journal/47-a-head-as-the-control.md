# 47. A HEAD as the control

This replaces most rules of [23](23-hosts-in-trouble.md), and reverses the choice in [L2](23-hosts-in-trouble.md#l2-passing-trouble-at-a-site-cost-tiny-crawls-their-last-pages). The code is `internal/partition/trouble` and `internal/gate/pace.go`.

## The problem, and how we knew
Only another page showed that a host was well, and a saved page was never asked for again. So a crawl whose last page always failed waited for an hour, and then did not even archive the error.
We had expected that of one crawl in a hundred with a bad page. Among 40 small sites with one, it hit five. One broken counter on another site cost ten minutes.

The rules lay in five files of the partition, and `host` had 43 fields. Both the partition and the gate reacted to a 429.

## The design
A HEAD for a page that was served fetches no page, so the first promise stays as it is. Three questions now have three owners.
The gate's table keeps the gap after refusals. `trouble.Host` decides whether the host is up, and `trouble.Page` whether a URL is bad. Neither does I/O, and their tests are scripts.

A HEAD has a visit of its own and no task, so no code that counts or archives can meet it. New pages stay the first choice as controls, since they cost no request.

| a last page that always fails | 0 s | 0.05 s | 2 s | 2 s | 2 s | 6 s | 6 s |
|---|---|---|---|---|---|---|---|
| | GET | HEAD | GET | HEAD | robots.txt | HEAD | GET, saved |

## What we tried
These are tiny crawls on simulated time, with up to three changes of holder. Each row adds to the one before.

| | incomplete when pages flap | under a slow limit on pages |
|---|---|---|
| 2d4cedb | 10 of 1,500 | 5 of 1,500 |
| one control before the second try and two before the last; a failed HEAD earns tries once in an outage | 13 of 4,000 | 8 of 4,000 |
| each failed HEAD earns tries; a third control if the first came over 2 s late, or a failure has passed there | 5 of 2,000 | 0 of 2,000 |
| a page that passes makes the other last tries wait for new controls; robots.txt must agree | 3 of 2,000 | not run |
| last tries go after other retries | 2 of 1,500 | 0 of 1,500 |
| the same, at sites that refuse HEAD | 12 of 1,500 | 2 of 1,500 |
| there, the second try after 4 s in place of 2 (not kept) | 12 of 1,500 | 5 of 1,500 |

Over all eight weathers, none of the first 2,400 crawls is incomplete, where eight were. Of 12,000, four are, each with a warning. Where HEAD is refused it is 17, and 2d4cedb has 21 in the four weathers that can lose pages.
Five of the 12 lie in the first 300 seeds, so with just that many the test of sites that refuse HEAD exceeds its allowance by one.

Of 3,000 small sites with one to three bad pages, every crawl ended within 19.74 s of its last good page, with three HEADs on average and seven at most.
The slowest has three bad pages and no other, at 1.4 s a request: nine tries and five tests. A longer delay makes that longer in proportion.

    FAIRSHARE_SEEDS=1500 go test ./internal/partition -v -run OnlyPagesThatLookBad | grep incomplete
    FAIRSHARE_SEEDS=3000 go test ./internal/partition -v -run SmallSitesWithBadPages

## Wrong guesses
- **We believed any HEAD that showed no sign of a cache.** A test of the contract has a front page that is served while all else fails, and it lost both other pages. Plug-ins for caching do just that.
  So robots.txt is asked for once before a verdict that rests on HEADs alone, the control is the *latest* page that was served, and HEADs are no longer believed after about 50 pages have failed in a row.
- **We meant to delete the page that is kept back, and the second request for robots.txt.** Sites that refuse HEAD need the first to stay quick. Without the second, 6 of 100 such sites that flap lost a page.
- **We deleted the rule that learns when 503 means 429**, since no test had missed it before. In the new machine, hosts that share a limit then lost 1 to 4 pages of 225 in all six seeds. It is back.
- **We let the gate count refusals in a row by itself.** Under a limit of 30 requests a second, a quarter were then refused on 16 connections. The machine knows when a spell of trouble begins, and now tells it.
- **A HEAD that is served uses up a slow limit.** That is the second row's loss. Since each HEAD that fails now earns tries, and with them a longer quiet before the last, it is gone.

So the rules are not fewer, and the code is not shorter. What we gained is that they have one place, and can be read and tested without a partition.

## Bodies that break off, and 403
A body that ends at the same place twice is the site's answer, whether the place is counted from its start or its end. But a server that is down can send the same stump for every page, as one of our tests of outages does.
So a body that lacks over half of its length counts only once its host has been in trouble for 30 s.

A 403 is saved at once, since it may be meant. From the third in a row the gate adds a pause, which doubles up to 4 s. A ban of 15 s then cost 10 pages of 40, where it cost 31, and a retry takes them.
After 16 in a row the pause falls to the crawl's delay, or a large closed section would take hours.

## Not built: one gap for all who share a limit
Each crawl has its own gap at a host, so no tenant's refusals can slow another. A gap for all once two tenants are refused would let two accounts slow any host to a request a minute.
Hosts that share one limit are therefore still paced each by itself.
