# 114. The design target, again

The design target had never had a clean audit. This is the next attempt, first on one machine and then on many.

## What one machine showed
`thousand` on a Ceph of one disk and one gateway, all on 32 cores, **collapsed within 30 s and saved nothing from then on**. On a folder in memory the same code carried it.
Ceph was swamped, and we then asked more of it, until 27,000 connections had used up the ports and the kernel spent the cores looking for free ones. Each row is one run, and has the changes above it.

| change | result |
|---|---|
| none | no page after 30 s |
| Dials end after 15 s (Go lets them outlive their requests). The commit interval grows to five times what uploads take | no page after 14 s, on another machine |
| Crawls in a hurry get no packs of their own while uploads take over 0.3 s. Probes of a store that answers slowly are 8 s apart | 1,400 connections for half a minute, then the same collapse |
| No connection is opened while another has waited 2 s for its proof | **No lasting collapse.** It stalled for up to 40 s and came back, and saved 3,100 pages a second where a folder gives 5,100 |

Our first guess was that standbys read the store, and our second that the regular commits were too many. Stack dumps showed packs of hurried borrowers, probes, and for each of those a new connection with a second one for its proof.
The last run lost and doubled nothing. But its worst share was 43%, over a hundred leases of starved workers expired, and 403 requests broke politeness; the five that the audit printed overlapped another by up to 0.3 s.


## What only more machines can answer
- Does the collapse remain on 32 cores that do nothing else? One such machine answers that.
- One machine carries 5,500 pages a second with 1,000 workers. Does `real-target` hold 50,000, with the store's garbage flat, starts within 250 ms at p99, every share at 90%, and 2,500 orphans saving again within 5 s?
  At 500 pages for a CPU-second, with sites and tunnels beside them, that needs about 40 machines of eight cores.
- The first such run left two questions. Does the mended collector keep the garbage flat, with its default settings? And are the missed shares and starts ours, or those of machines that were 86% busy? That takes a quarter more machines.
- Does format 8 lose nothing when machines lose their power and their unsynced writes, and when disks are slow and clocks jump? A killed process keeps the page cache, and one machine has one clock. `lab/check-fleet.sh` needs seven small machines.
- Does a crawl of 20 million seeds keep 3,500 pages a second on real disks and Ceph, beside the ordinary day? One machine cannot carry Ceph and that day together. About ten machines of eight cores can.

## What they answered
[The report](runs/design-target.md) has the figures.

**The collector fell behind again, for two new reasons.** Its groups allowed 64 calls, so the 250 that the leader reserves for it were never used. And a pass that was behind outlasted the leader's two minutes, after which
the other follower began by reading 10,000 logs, and took longer still. The simulation had shown neither: its store answers in 20 ms, and it has one coordinator. A pass now stops at three quarters of its time, and has a call for every two workers.
The best pass deleted 380 objects a second before, and 2,000 after. We did not measure the two changes apart.

**Shares.** A crawl with an address of its own lost 25 ms between two requests, on average, and one at a shared address 45 to 55 ms, since it needs the leader for each turn. Crawls with short rests at the busiest addresses lose a tenth so.
The two worst that we looked at stood still together for up to 17 s at one address, and we did not find why. A quarter more machines cut the crawls below 90% from 280 to 62, but the machines were still 80% busy, so the second question stays open.

**Starts.** A read of the ledger took 30 ms there, and a start takes about ten times that. It has four rounds of raft in a row, and an upload to the store. Fewer rounds are the next thing to try.

**The store stalled for tens of seconds in both runs**, and seals timed out in hundreds. We have two suspects and no proof. Giants that are spread over many borrowers are still sealed by copying. And each crawl that retires costs a listing, which Ceph sends to all of its 241 or 305 shards.

## A third run, which we gave up
We gave Ceph 38 machines of its own, so that no worker could take its cores. The machines were then only 30% to 50% busy, but their hosts took a tenth of the median one's CPU, and 61% of one that had a disk of Ceph's.
That one had 700 MB waiting in its sockets, and the others had about 6. With one copy, every listing and a part of all reads and writes wait for it. The rate fell from 48,000 pages a second to 10,000, and then the ledger's changes no longer reached the store.
We stopped after three minutes, without an audit. The stalls of the first two runs looked the same, so a starved disk is now a likelier cause than our two suspects. Eight workers' machines also lost a quarter or more of their CPU, so another try could not have told whose the missed shares are.

## The national crawl on Ceph
[The report](runs/design-target.md#a-national-domain-beside-the-ordinary-day) has the figures. The frontier's benchmark had kept 3,500 pages a second on one core, but it fetched nothing. A real holder also hands out the visits, and in a national crawl's first minutes every page is a new host, with its name, its address, its robots.txt and its domain's budget.
On one core its profile was flat: 32% for the frontier, 25% for the borrowers' exchanges, 13% for garbage collection. On four cores it used 2.3, and its goroutines waited for the partition's lock. So that lock is the next thing to split. The run also found [a share that stayed at a seventh](78-cpu-as-slots.md#a-giant-on-a-large-worker).

## Mistakes
- The lab gave an upload a minute, and 20 million seeds take just over that. One run had no national crawl.
- The mixed workloads still expected that a base cannot be deleted. So the first run with losses of power deleted 306 crawls before it had judged them, and failed for that.
- The lab now saves its record before the downloads too. That saved the second run, whose store we took away while they were still going on.
- The audit compared two servers' clocks without their error, and so saw an image asked for 4 ms before its page had ended.
