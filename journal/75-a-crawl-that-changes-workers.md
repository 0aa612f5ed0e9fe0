# 75. A crawl fetches on while it changes workers

Each of these showed in the timelines of `lab/promises/check.sh --strict --with all`, as a giant that stood still or ran at a fraction of its share.

## The hand-over
It stopped fetching and then waited for its last upload: 10 s in a move and 15 s in a drain, when uploads hung. That commit also released the partition, so it could not be called off.

Now the successor first gets [a copy of the log](74-a-standby-and-a-front.md), for which the holder waits a second at most. Then the visits wind down, an ordinary commit saves their pages, and one without an upload releases the partition.
If an upload takes a second more than twice the usual, or a borrower is silent, the crawl fetches on and tries again later. With uploads that hang or fail for 7 s or 25 s, it stands still for at most 1.2 s (`TestACrawlFetchesOnWhileItsHolderDrainsAndUploadsHang`).
An undisturbed hand-over costs 0.6 to 0.9 s of a crawl with requests of 0.7 s, mostly in winding down.

| option | why not |
|---|---|
| Release without the last pages after 2.5 s | It fetches pages twice in any short stall. It is kept for the last second of a drain, and for a holder that reaches no site |
| Drop only the pages that borrowers fail to store | We built that first. In an outage a crawl that was wholly lent lost pages for nothing |

A release also used to travel with the worker's next pack, and so waited behind other crawls' hanging uploads.

## The first seconds at the new holder
- Grants followed after a report, a plan and another report, and a second later if the old holder had lately been heard. The new holder now reports at once, its token settles the claim, and the leader plans at once.
- Every newcomer could take its worker's whole burst. Six crawls of a lost holder thus filled the ceiling, and a crawl with `max_slots` that was there already fell from 10 requests to 2 for 0.8 s. They now share the burst.
- A giant whose loans lay idle passed for narrow, and was booked at home ahead of one that is. That one then had nothing for 1.5 s.

We did not measure these three apart. In simulation a crawl is now at full speed within 0.2 to 0.4 s of its first request. On two real cores that are short of CPU it still loses 0.5 to 2.5 s, and a wide giant loses most.

## Borrowers
**One that could not reach the holder** showed only as an idle loan, after 3.5 s, and was tried again at once. It now probes the holder and reports it, so nothing is booked there, and a holder that two cannot reach loses its giant at once.
With five giants and each worker cut from the others for 8 s in turn, the worst giant's part of its share in those 10 s rose from a mean of 73% to 84%, over 18 cuts each in simulation.

**In an outage of the store** borrowers threw their pages away after 15 s, and a giant was left with 4 slots of 16. That time now counts only while the store serves others, up to a minute in all.

## In the strict check
The machine's load was about twice its cores, each run had another seed, and later commits have the other changes of their time. Five points of the worst share are noise.
The middle column is the most that any of the five ordinary giants lost by standing still while the store was away.

| commit | seed | points lost for the store | worst share |
|---|---|---|---|
| d5ba4d0, before | 22000; 22001 (a) | 1.3; 1.8 | 84.0; 85.6 |
| with the front | 22002 (a) | 4.1 | 89.4 |
| and the standby and the hand-over | 22003, 22004, 22005, 22006 (a) | 0; 0.6; 3.4 (b); 0 | 88.3; 77.1; 84.1; 86.1 |
| 879c554, with asking for copies and the short lease | 22007; 22008 (c) | 0.5; 0.7 | 83.7; 89.0 |
| f6233ea, with the reports of borrowers | 22009 | 1.2 | **90.4**, and the run passed |
| d820813, at a load of three times the cores | 22010 | 0.7 | 78.8; convening cost 4.3 points, and 24 starts were late |

(a) With `--calm 90`. (b) The crawl went to a third worker. (c) A few commits later.
