# 38. Stalls through faults that leave a quorum

Two faults stopped new crawls for many seconds although a quorum was there: a cut that had healed, and a slow disk under the leader. Both are mended, and starts now
take under a second at p99 through each of four faults. A lost rack's crawls still need over 4 s to save again, and with a lease of 3 s they cannot do it in 3.

## The problem
[Runs on separate VMs](runs/failing-parts.md) had start p99s of several seconds round faults, and a spike tried first remedies (the spike `faults`†).
To tell the causes apart, `lab/stalls.sh` gives each of three coordinators a network namespace,
and submits ten crawls a second for a minute to twelve workers, through one fault. Its client does what [the API advises](../docs/api.md#the-promises), and sends a POST to the next coordinator after 500 ms of silence.

    sudo FAIRSHARE=bin/fairshare LAB=bin/lab lab/stalls.sh cuts out    # or rack, frozen, disk

Start p99 in seconds, of 600 crawls. The two programs ran alternately, with their data in memory, on a machine that others kept at a load of 30 to 125 on 32 cores. Every audit passed.

| fault | f72ae09 | now | the slowest start now |
|---|---|---|---|
| the leader and a quarter of the workers fall silent | 0.57, 0.66, 0.53 | 0.55, 0.54, 0.52 | 1.11 |
| the leader freezes, and later a follower | 0.56, 0.52, 0.58 | 0.54, 0.57, 0.53 | 0.94 |
| each of the leader's syncs takes 200 ms | **8.0, 9.3, 9.9** | 0.63, 0.59, 0.53 | 1.17 |
| each coordinator in turn is cut off for 15 s, 3 s apart | **17.5, 19.3, 17.6** | 0.96, 0.67, 0.55 | 1.16 |

So the first two needed no mending. Their 3 s in earlier reports was the lab's client, which waits that long for a silent coordinator. **A client that does not hedge still gets 3.06 s** (`--set watch.hedge=0s`), or whatever its own timeout is.
Half a second of each figure above is the hedge itself.

## The coordinator that stayed out after a cut
A member reads each other member's messages from an HTTP call that never ends. etcd means to give that reader a timeout, but 3.7.4 sets it on `Dial`, which `DialContext` overrides.
So after a cut the reader waits for the sender's TCP, whose retries have by then backed off to about the length of the cut. If another coordinator is cut off meanwhile, there is no quorum.

| option | why not, or what it measured |
|---|---|
| Patch etcd | Three lines, and the member was back in 1.5 and 1.7 s. But it needs a fork, and `go install` refuses a module with a `replace` |
| `TCP_USER_TIMEOUT` at the sender | Not built. Its reset is lost in the cut, so the reader waits for a keepalive, up to 30 s. Raft falls back to single POSTs meanwhile, which have no timeout either |
| Give up the identity, and rejoin | Not built. It gives new connections, but also gives up a vote just when another coordinator may be cut off. Then all three must convene |
| **The sender resets the stream once the reader can be reached again** | Chosen (`member/streams.go`). A reset does not wait behind unsent data, and the reader calls again at once |

Each member asks the others' guards for their status five times a second, and resets its streams to one that answers after it had not. A false alarm costs a few messages, which raft sends again.
Without the reset, the members in `TestMembersHearEachOtherAgainAfterACut` elect nobody for 10 s, and then convene.

One case is left to etcd. If a stream's buffer fills during the cut, its write times out and it is closed, so we can no longer reset it. Its messages then go by POST until the reader notices. These runs were too light to try that.

## The leader with a slow disk
Every write waits for the leader's sync, and a start for about twelve of them, counting those that it queues behind. Heartbeats still pass, so raft keeps the leader.
A first experiment handed over after three slow syncs, to any follower. If all disks are slow, that passes the lead round for ever, and each change costs starts.

So the leader times a sync five times a second (`member/slowdisk.go`). If that takes 20 ms, it has the followers sync at the same moment as itself, twice, and hands over to one that was three times as fast both times.
It does so about 0.9 s after its syncs begin to take 200 ms. The runs in the table had a bound of 50 ms. Then we tried syncs of 40 ms: the leader stayed, and p99 was 1.45 s. With 20 ms it is 0.87 s,
and one more run at 200 ms had 0.62 s. In two runs on a real disk that others kept busy, the lead was never handed over.

The first version had a p99 of **1.87 s**, although it handed over after 1.5 s. Raft drops writes that reach a leader which is handing over, or has died, and tells nobody. Each then held its lane for the whole second of its timeout,
and admissions go one batch at a time. A transaction is now given up 50 ms after a change of leader, and decided again, as after any unknown outcome. With that, one trial fewer and no read before handing over, p99 was 0.74 s.

**The price** of both mends is 0.02 cores for three idle coordinators together: 0.148 against 0.124, in one pair of runs.

## Clients that waited on a silent coordinator
Our client hedged only a new crawl. So `fairshare status` waited 15 s whenever its first URL was frozen. It now hedges reads, `PATCH`, suspend, resume and cancel too.
Downloads, reports, uploads of seeds, deletions and the operator's changes are not hedged, as they are slow by nature, or a second try would answer differently.

The lab times a recovery by polling five times a second, and one poll at a dead coordinator held up the next for 3 s. Those polls no longer wait for each other. None is given up sooner, so late answers still reach the audit.

## The test Ceph, with one link cut
Ceph marks a disk down when two hosts report it. If one link among three hosts is cut, each end has one reporter. We made 100 PUTs through the third host during such a cut of 30 s, with each host in a network namespace.

| | the PUTs |
|---|---|
| two reporters, two runs | over four in five took 25 s or more, and about half were given up at 40 s |
| one reporter, two runs | the slowest took 4 s. But the two disks take turns at being marked down, and after the second cut one stayed down |
| **one reporter, and no limit on being marked down**, three runs | the slowest took 4, 5 and 5 s, and all disks were up after each |

That is a setting for our three test hosts, and no advice for a real Ceph.

## A lost rack: the aim of 3 s is missed
A quarter of 48 workers is killed, with 500 of 2,000 crawls. There are no giants, the store is a folder in memory, and a quarter of the archives were checked.

    lab run rack --set cluster.workers=48 --set groups.giant.count=0 --set duration=60s --set warmup=20s \
        --set groups.steady.until=15s --set groups.small.at=20s --set watch.partitions=8s --set watch.sample=0.25 \
        --set 'faults=[{at: 40s, do: kill, target: rack, group: steady, disk: wipe}]'

| seconds after the loss, at p99 | f72ae09 | now |
|---|---|---|
| the first request | 4.5, 7.0, 3.5 | 3.7, 5.8, 3.6, 3.5 |
| its answer | 4.8, 7.2, 3.9 | 4.1, 6.2, 4.0, 4.0 |
| a page is seen to be saved | 5.0, 7.6, 4.1 | 4.5, 6.9, 4.2, 4.3 |

Nothing here was changed, and the differences are the machine's load, which was up to four times its cores. No healthy worker lost its lease in any run.
In the better runs the leases end after 2.6 to 3.0 s, the crawls rest for their 0.5 s, the sites take up to 0.5 s, and the commit, the witness and the lab's poll take 0.3 s.
In the two worst, all twelve leases ended together, at 3.9 and 4.8 s. That is how it looks when the leader could not write for a second, and [began its clocks afresh](07-leases.md).

One idea was that a successor reads a silent worker's partitions before its lease has ended. That would gain next to nothing here: the first requests come one rest after the leases' end, as politeness demands.
It may help with a store that is slow. Only a lease of about 1.7 s would reach 3 s, and [an election could then abort every open request](07-leases.md#a-later-fix-a-restarted-worker-ends-its-predecessors-lease). We kept the lease.

### A later look: on a busy machine
Four more runs had six cores for everything, which were 82% to 87% busy. Recovery took 3.9 to 4.1 s at the median, and 4.40, 4.50, 4.54 and 4.74 s at p99. The slowest crawl took 5.0 s.
The twelve leases ended within 0.3 to 0.5 s of each other, as their last renewals had been, and no healthy worker lost its own. So there is no tail to follow: the median is the lease, a rest, a fetch and a commit.
Reading a silent worker's partitions early is still not built. A shorter lease would make [a shortage of CPU](42-short-of-cpu.md) worse, too. **We take 4.5 s as the price of politeness.**

## A later fix: the slow starts while many nodes are killed
An independent check had start p99s of 3 s in `faults` and 6 s in `orders-in-faults`. We suspected new crawls that were given to dead workers. We ran those again with `--set watch.hedge=500ms`, and listed the slow starts beside the faults.

| workload | the slow starts |
|---|---|
| `starts-in-faults`, twice | None. Through its twelve faults p99 is 0.59 s, and the slowest 1.0 and 1.1 s. A new crawl leaves a dead worker after a second of silence |
| `faults` | Up to 4.0 s, just after every node was killed, and one of 1.06 s at a shared host |
| `orders-in-faults`, its first 300 s | Over 1.5 s only while all workers were stopped, and after every node was killed |

After all were killed, the API answered again in 2.5 s, and requests began 1.7 s later. That fits the wait for the dead lenders' loans, before which the new gate cannot know that any host is free. So we changed nothing there.

Our client's unhedged calls were at fault, though. Downloads, reports and deletions waited 15 s or a minute if the first coordinator was frozen. They now begin with a hedged `/healthz`, and go to whoever answers it, which costs a round trip.
Hedging the calls themselves would have two coordinators prepare one download. A coordinator that freezes in the middle of such a call still costs the whole wait.

## Wrong guesses
- **That a lost leader needed work.** With a client that hedges, f72ae09 already met the aim there.
- **That handing over would be enough for a slow disk.** The writes that the handover dropped cost as much as noticing the disk.
- **That a crawl was stuck** in two runs with a slow leader, before the mend. It was a cancel that the lab repeated for 50 s, seemingly because the slow ledger and the 2 s wait for the holder together outlasted the lab's 3 s.

## What remains to be done
- The four faults on separate VMs, at full size and with Ceph. [A rack that takes a Ceph host with it](runs/design-target.md#a-rack-that-takes-the-leader-and-a-ceph-host-with-it) has been run there, and needs 7.7 to 10.9 s where the aim is 7.
- A cut of a loaded leader that is long enough to fill a stream's buffer.
- The design target with a clean audit, which this work did not attempt.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
