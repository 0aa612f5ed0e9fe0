# 372. Why a national crawl fetched only one page of each host

## The problem
The hosts of `domain-deadline` have 5 to 50 pages each. Yet after 160 s on 53 machines, the crawl had saved fewer pages than it had met live hosts. So each page paid for a lookup, a robots.txt and [a claim at the gate](371-less-for-the-gate.md). At first we took that for a trait of the workload. It had two causes.

**A crawl admits no link until it has read its seed lists.** Each part reads the whole list, one object after another. Objects had 128 KB of text, so 20 million seeds made about 10,000 of them. The parts read 52,000 seeds a second, which would have taken 390 s. Their sieves computed for a ninth of the time, and all four dumps of a part's goroutines showed the sieve waiting for the store.

**A host left the window when its last URL was taken.** The links of its front page came a second later, and waited for the next lap of all hosts.

## Decision
- **Objects grow with the list,** from 128 KB to 2 MB. A list of under 8 MB is stored as before, and the first seeds of any list come as soon as before. Those 20 million seeds make about 900 objects. We estimate 100 s for them, most of it CPU, but have not measured that on Ceph. To read small objects ahead would have needed a listing, and about 7,000 calls a second from 64 parts.
- **In a divided crawl, a host resumes its stay** if its links come within the 30 s that it could have stayed anyway. It may overfill the window by an eighth, and the sweep then waits. The price is that the crawl reaches its last seeds later, since it does more at each host on the way. A host that has left memory by then still waits for the lap.

These are from one run each of 60 s, with 200,000 seeds, no third parties and four parts, on five crowded cores:

| | Pages saved | Requests | Reports to the gate for each page | Pages for each CPU-second |
|---|---|---|---|---|
| Hosts wait for the lap | 47,517 | 89,348 | 4.1 | 254 |
| Hosts resume | 54,537 | 75,911 | 2.7 | 356 |

## Left
- Each part still parses every seed, at about 2 µs each.
- At a crowded address every request still costs a ticket and one or two reports.
- A tenant keeps at most 1,000 widths of its own. The small run with third parties reached that within 40 s, so a national crawl will lose the widths that it uses least.
