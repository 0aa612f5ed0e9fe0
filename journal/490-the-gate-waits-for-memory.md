# 490. The gate waits for memory

## The problem
In `domain-deadline` the gate's one goroutine took 56% of a core at 11,000 pages a second. The aim is 25,000, with room to spare.
**It now takes 22% less for a report, which carries that rate but leaves little room.** At full size, e1cff1a2 saved 18,000 to 28,000 pages a second, and its gate took 68% of a core in one profile of ten seconds.

## The measure
We recorded a minute of the gate's requests in a crawl of 600,000 seeds and four parts, and replayed twelve renamed copies into one gate. That gives 2.6 million reports and 117,000 hosts. [The patch](experiments/490-replay-the-gate.patch) has both halves.

    GATEREC=FILE lab run domain-deadline --set cluster.coordinators=1 --set cluster.workers=4 --set cluster.racks=1 \
        --set groups.national.site.hosts=600000 --set groups.national.site.pages=3000000 --set 'cluster.env=[FAIRSHARE_TEST_PARTS=4]' \
        --set groups.national.at=1s --set groups.steady.count=2 --set groups.small.per_minute=6
    GATEREC=FILE go test ./internal/gate -run Replay -v

A page cost 3.4 reports. Most hosts are at crowded addresses, where a turn takes one report to ask and one to end.

**The floor.** A report must find its claim in a map, read its host and its address, and move a timer. Those are about six waits for memory that depend on each other, or 1.2 µs at 200 ns each. It took 6 to 7 µs, in a flat profile whose hottest lines were first reads.

## Each change
The figures are µs of the gate's thread for a report. The versions ran side by side, three times, on three cores of a crowded machine. All four gave orders for the same hosts in the same order.

| | µs | its own gain |
|---|---|---|
| ecf4331f | 7.36, 7.06, 7.08 | |
| and it reads the hosts of sixteen reports ahead (`warm.go`) | 6.85, 6.42, 6.77 | 4% to 9% |
| and a host holds its first claim, team and rotation (`room.go`) | 6.26, 5.69, 5.98 | 9% to 12% |
| and fewer lookups and allocations | 5.83, 5.59, 5.77 | 2% to 7% |

Later, with the changes to widths and tickets, three such runs gave 7.64, 7.69 and 6.80 beside 9.98, 9.85 and 8.79 for ecf4331f.
To put the claim into its host had [gained only 5%](371-less-for-the-gate.md) before. It gains more now, since one pass then reads nearly all that settling needs.

**The cost.** A host with its claim and team takes 2.3 KB, and took 1.9. The leader at the design target has about 215,000, so that is 80 MB. The gate also imports `unsafe`, only to read.

## What failed
- [To read an address's width and lists ahead too](experiments/490-read-an-address-ahead.patch): 7.46, 7.74 and 6.67 µs beside 7.64, 7.69 and 6.80.
- **A wrong guess:** that a busy gate costs less for each report, since it takes more calls at once. Batches of sixteen calls were no cheaper, in one run.
- Advice to use huge pages for the heap gained nothing in two runs. We did not check that the kernel had followed it.

## What stands in the way
- In the profile at full size, maps of names are 18% of the gate's time, allocation and the heaps of timers are next, and no other line has over 4%.
- **A third of the claims were never served.** They waited in an address's line, were postponed, and cost two reports each. That was with four parts. Each of 64 parts keeps at least two places in each line, so it may be more there. Fewer places need a trial at full size.
- Several gates would have to divide the hosts by address, which is not known at a host's first claim and can differ between workers. We did not build that.
