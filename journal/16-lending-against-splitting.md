# 16. A giant has one holder, which lends its work, and is not split by host

One worker holds a crawl's frontier and makes all its commits. If the crawl is owed more slots than that worker has, other workers borrow batches of URLs (*visits*) from it. We also built the
alternative, which splits a crawl into partitions by host, and removed it.

## The problem
A worker has 64 slots and one core, and a crawl may be owed far more. One giant should save 10,000 pages a
second, and a frontier should grow by 22,000 URLs a second. There are two ways to use more workers.

- **Lend.** One holder keeps the frontier and makes every commit. Other workers borrow visits, fetch, parse and
  store, and report back. The limit is the holder's core.
- **Split.** Each of several partitions owns a range of host hashes. Links to another's hosts are committed with
  their page in an outbox, sent after that commit, and sent again until the receiver has committed them.

Both were built. The split is commit `6684a3e`, and the next commit removes it. It lacks whatever needs the
partitions to agree: it never notices that the crawl has ended, and has no common `max_pages`, `max_slots`, share,
counts or archive. It cannot split a running crawl, its partitions never share a worker, and it was not tested under
faults. All of that flatters it. On the finite site its counts added up to exactly the site's 162,599 pages.

## Both designs, measured
    git checkout 6684a3e && go build ./cmd/fairshare && go build -o labtool ./lab/cmd/lab
    TMPDIR=/dev/shm scripts/split.py ./fairshare ./labtool 6 many:lend many:split6 zipf:lend zipf:split6 ...

Six workers with `GOMAXPROCS=1`, the sites and a folder store in memory on one 8-core VM. Three runs each,
alternately, on two VMs, before the change to the sieve that is described below; every run is shown.
Endless sites are measured from the 10th second to the 25th.

| site | | lend | split in six |
|---|---|---|---|
| `many`: 5,000 hosts, the standard page | pages/s | 13,146, 12,012, 14,121 | 13,336, 13,100, 14,194 |
| | pages per CPU-second | 2,467, 2,471, 2,632 | 2,409, 2,410, 2,562 |
| `zipf`: 2,000 hosts, the largest of 20,000 pages | seconds to the end | 23.0, 24.0, 24.2 | 21.8, 23.3, 22.4 |
| `host`: one host, 64 connections, 5 ms | pages/s | 8,161, 8,975, 8,646 | 3,286, 2,900, 3,781 |
| | pages per CPU-second | 2,551, 2,374, 2,568 | 3,022, 2,633, 3,506 |
| `dense`: 1,000 links a page, 100 of them new | thousand URLs/s | 152, 152, 184 | 322, 366, 341 |
| | pages/s | 2,487, 2,376, 1,419 | 3,267, 3,332, 3,355 |
| `tiny`: as `many`, with pages of 4 KB | pages/s | 21,860, 22,926, 20,568 | 22,626, 22,655, 23,174 |
| | thousand URLs/s | 68, 76, 74 | 119, 121, 138 |

Read pages beside URLs. Each page of `tiny` brings five URLs, so the lender's sieve was falling behind, and 22,000
pages a second would not have lasted. Three partitions that also lend admitted 320,000, 293,000 and 238,000 URLs a second on `dense`.

## The decision
Lending stays. It meets both targets, the second seven times over. It is 2.6 times as fast on one huge host, which no
split can divide, and within a tenth on ordinary sites. With one writer, finishing, `max_pages` and the order of the
archive need no protocol. And a crawl's slots follow its share twice a second without moving any state.

Splitting is twice as fast wherever one sieve is the limit, and would go on scaling. **A lent crawl cannot keep up
much more than 12,000 standard pages a second, however many workers there are.** If that is ever needed, split on top of lending.

## The loan protocol
- **The borrower stores, and reports where.** Records never cross the holder, which gets about a kilobyte of links
  instead of seven of records. A result is reported only once its records are stored, so the holder can commit it
  without asking anyone.
- **Two answers.** The end of a visit frees its host at once. Its results come up to one commit interval later, or
  sooner if the holder says `hurry` because a host or the crawl is waiting for them.
- **One call at a time, repeated unchanged until it is answered.** The holder keeps its last reply. So nothing is
  heard twice or out of order, and no result needs an identity of its own.
- **A loan fails whole.** After 2.75 s of silence everything on it is queued again, and it is never heard again. The
  borrower has hung up by 2.5 s after it *sent* its last answered call, and never later than the holder's lease allows,
  so politeness needs no common clock. The price is refetching up to a second of that borrower's pages.
- **A receipt** tells a loan from the one that its own first call would open again by arriving late.
- **Limits are reserved when a visit is lent**, so `max_pages` and `max_slots` are exact with no further message.
- **The borrower pulls.** Only it knows whether it has slots, CPU and memory.

## Wrong guesses, which the comparison showed
The split won at first: Zipf took it 22 s and lending 32 s, and on one host lending was no clear gain (3,758 and 4,681
pages a second). None of that was in the idea.

| fault | remedy | effect |
|---|---|---|
| The planner counted slots, not CPU. A crawl that fits one worker's slots stayed on one core | A giant leaves a hot holder's slots alone (`share/shed.go`). Our first version moved it all to the roomiest borrower, which then ran hot instead; now it goes to six | one host: about 4,000 to 8,600 pages/s |
| With visits of one 20 ms request, a third of a borrower's slots waited for the next call | Borrow ahead, as many as ended since the last call | with the next: Zipf 32 s to 24 s |
| The planner took that for want of demand and cut the crawl by a *factor*. As small hosts ran out, it was held to 80 of 384 idle slots | The cut is kept in slots while demand falls | |

## The holder's cost
It was 52 µs a page, a third of it the sieve, a quarter taking links in, and a tenth just finding each link's host.
Borrowers now drop links that they have lately reported, and a fingerprint reuses the host of the link before. That
made it 46 µs, in one pair of profiles on a busy machine; about half of that gain is the holder fetching less itself. The lab's pages link evenly to earlier ones, so few links
repeat; menus would. We had expected encoding and calls to matter, and they are under a tenth.

The real limit was elsewhere. The sieve rested after every 2 ms, and got a fifth of a core that was a third idle. Short
runs hide this, because the backlog takes a minute or more to fill. It now rests every 8 ms while it is behind.

    go run ./lab/cmd/lab run one-giant --set duration=160s --set cluster.workers=14 \
        --set groups.giant.site.kb=4 --set watch.sample=0.0001

| one run each, on one 8-core VM | pages/s | in the last 30 s | thousand URLs/s, second half | URLs at the end |
|---|---|---|---|---|
| slices of 2 ms | 12,379 | 10,200 | 56 | 9.0 M |
| 8 ms while behind | 14,326 | 11,500 | 63 | 10.5 M |

Those pages are small so that the VM's disk is not the limit; they cost the holder the same. With the standard page and
a full audit, `lab run one-giant --set duration=70s` saved 954,774 pages, 13,639 a second, before the last remedy. It
had fallen to 10,400 by the end, with the disk saturated and 1.6 million URLs still to be counted. Longer runs were not made.

## The price
- A borrowed page costs more than one fetched at home: on one host, about a fifth fewer pages for each CPU-second.
- A borrower keeps up to 256 KiB of recent links for each loan.
- A crawl that shares a worker with a sieve that is behind may wait 8 ms for the CPU instead of 2, until it is moved.
- At its ceiling a giant gets less than its share: 53% to 67% in the worst 30 s of the three runs above.

## A later fix: a holder that may not lend calls nobody
A holder calls a borrower when it has a visit that it cannot start. While the ledger was away its lease lapsed, so it could start none and lend none either. Each borrower came, got nothing, and was called
again at once, which cost 200 calls a second. An independent check (`git show a22cef2:lab/reports/09-independent-check.md`) found that in 5 of 100 seeds of `TestOutageEvictsNobodyAndEndsWithoutAStorm`. The holder now calls only while it may make requests, and 200 seeds pass.
