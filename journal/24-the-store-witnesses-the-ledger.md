# 24. The store witnesses the ledger

Coordinators may come back on old copies of their disks, or on empty ones. This file tells how the cluster loses nothing that it has shown when they do.
The code is `internal/ledger/witness`, and `witnessed.go` in `internal/ledger/rules`. What an operator does is in [the guide](../docs/operating.md#backups).
The spares for a full store, and the waits of a restore, have since been [replaced](49-room-for-the-ledger.md).

## The problem, and how we knew
[The disk guard](06-the-disk-guard.md) protects the ledger from a minority of bad disks. If most are old, nothing among the coordinators can tell. We first saw that by accident, on separate VMs,
and wrote it down as a limit. It was worse than a limit. With default settings and a disk that was 150 s old, counts fell, and then the collector took 5,950 of 6,201 confirmed pages for garbage.
A lone coordinator, which is what `fairshare up` starts, is always a majority.

## The options
| | result |
|---|---|
| Rebuild the ledger from the packs | They have no index, and hold sections that were never committed. Not built |
| Store only a revision number, and refuse to start behind it | It destroys nothing, but the cluster stays down for good. Not built |
| Acknowledge a commit only once the store has it too | Every commit pays for a second upload, and crawls could not start while the store is away. Not built |
| **Copy the ledger's changes to the store. Show nothing, and delete nothing, that the copy lacks** | An experiment of 268 lines served every page again within 1.2 s. It never pruned, did not fence, and made every answer wait for the store |

That experiment is `git show eb2ae6c:spikes/faults/witness.patch`, and `RESULTS.md` beside it has the runs with and without it.

## The design
**One coordinator records.** About ten times a second it uploads the latest value of each key that has changed, and then writes into the ledger the revision that it has reached.
That note is why counts never fall *between* coordinators: each shows every head as it was at the noted revision, and keeps the few heads since. In the experiment each coordinator recorded for itself,
so one that was cut off from the store had to choose between silence and a lower count. The recorder is not the leader, but whoever wrote the note last. Another takes over after half a second,
so a leader that cannot reach the store stops nobody's progress.

**Each convening opens an epoch.** The new raft group closes the earlier epochs in the store, and then lists their objects. A recorder uploads, and then checks that its epoch is not closed.
One of the two must see the other, so the store needs no conditional writes. The check is a read of one name, since listing is what Ceph is worst at. A restore is many small transactions after one that
says "restoring", and any coordinator can begin it again.

**Tokens jump at every convening, even on good disks.** We wanted to spare good disks that, but a disk that lacks only the last, unwitnessed writes looks just like a good one. We listed what a worker could then know that the
ledger does not: a commit, a seal that lets it drop spans, an edit's version, a token. Each would have needed a check of its own. Ending all leases would cover them too, but adds their 3 s to every restart of a lone coordinator.
So leases stay, and every holder starts again from its head under a token that no earlier epoch can have issued. Sealing jobs carry the epoch, and the revisions that workers compare include it.

**A snapshot replaces the changes** once they cost more to read than it does. That is checked every 15 s.

### Should a read wait for the witness?
We built both. With 3 coordinators and 8,700 status calls, side by side on a busy machine:

| | status p99 | list p99 | stretch p50 / p99 |
|---|---|---|---|
| a read waits until all that it has seen is witnessed (683b5b0) | 100 ms | 90 ms | 0.59 / 0.93 |
| **a read shows what was last witnessed** | 25 ms | 26 ms | 0.59 / 0.93 |

Waiting shows nothing sooner. It would also hold one of a tenant's 32 turns at the API for each poll, and needs the last witnessed heads anyway, for when the store is away.
The price of not waiting is that a read is no longer linearizable with commits. The seeded tests now check that it shows exactly the last witnessed head, and that this is at most a second old when no fault is near.
Only the answer to a change waits, and it gives up its turn first, so that a tenant's next crawl starts meanwhile.

    lab run old-disk-alone --set 'faults=[]' --set judge.collected=false --set duration=40s --set cluster.coordinators=3

### How often to record
| | a change after another, p50 / p99 | pages per CPU-second in that run |
|---|---|---|
| no witness | 1.7 / 3.6 ms | |
| every 100 ms (51a92b3) | 101 / 105 ms | 277 |
| **the same, but after 20 ms if a user waits** | 21 / 25 ms | 287 |

The first column is 200 calls of `POST /v1/tenants`, on a folder. We noticed the 100 ms because the lab took 40 s longer for a run that makes 2,000 tenants and cancels 10,000 crawls.

## The price
With 10,000 crawls on 200 workers, 3,000 new ones a minute and a store in memory, on a quiet machine of 32 cores. Three runs of 51a92b3, in turn with three of the commit before it:

| | without | with |
|---|---|---|
| start p99 | 50, 55, 37 ms | 52, 36, 40 ms |
| status p99 | 27, 35, 25 ms | 26, 25, 25 ms |
| pages per CPU-second | 553, 572, 624 | 600, 627, 626 |
| the same, by the whole machine's CPU time, the lab's included | 378, 385, 412 | 388, 403, 400 |
| the coordinators' CPU | 310, 310, 264 s | 328, 316, 308 s |
| the most in `ledger/` | | 32 MB in 153 objects; a snapshot is 9.2 MB |

    lab run scaling --scale 100 --set cluster.workers=2 --set duration=45s --set watch.sample=0.02 --set groups.steady.site.kb=16 --store file:///dev/shm/store

The witness is no gain: its runs saved more pages, probably while their slower cancels went out. The differences are within the noise. These runs were not repeated with the 20 ms, which can make up to five times as many objects.

- **A restore** of 10,000 crawls (41,000 keys) from Ceph took 3.7 s onto empty disks and 3.2 s onto old ones. Three seconds of that are a wait, for leases that the store may never have seen.
  Pages were saved at the full rate 10 to 15 s after the coordinators had convened. That was `lab run scaling` cut down to 20 workers and a page in 6 s for each crawl, with the faults of `old-disks`.
- **With the store away for a minute**, starts took 34 ms at p99, and no answer took more than 906 ms (`lab run store-away`).
- **Every convening needs the store**, and makes each crawl fetch again what it had not committed. A lone coordinator convenes whenever it starts.

`lab run old-disks` and `old-disk-alone` pass on a folder and on Ceph, with hundreds of objects collected between the faults. Six planted bugs are each caught within 51 runs of the seeded tests:
no comparison with the store, progress or a token shown early, garbage collected early, tokens that do not jump, and revisions that fall.

## What failed, and wrong guesses
- **We thought that only counts had to wait.** The lab's check of fencing failed at once: a new token was shown beside the last holder's old count, so that holder seemed to have saved pages after it was replaced.
  Later a crawl was shown as paused for `max_frontier` with nothing discovered. Both now wait for the commits before them.
- **We thought that starting again from the heads was cheap.** With 10,000 crawls on 20 workers it swamped Ceph, which refused the reads. The retries used up the machine's ports, and next to nothing was saved for six minutes.
  A worker now has at most 16 reads open for the crawls that it resumes. It was not tried with a thousand workers.
- **We thought that a cluster could not fence itself.** One seed in 300 did: a coordinator's call to the store outlasted a convening, and it went on to open an epoch for its old group. It now checks, after listing, that its group is still at work.
- A coordinator that read the ledger just before another opened the epoch took its own group's first snapshot for a reason to restore, and was out for 3 s.
- **A full store can witness nothing**, so a user could no longer make room by deleting a crawl. That one deletion now goes ahead unwitnessed if the store says that it is full.
- We first meant to compare revisions alone. But an old disk may end in a deposed leader's writes, which nobody accepted, and so have a higher revision than the store. Each object's name now says which revision was witnessed before it.

## What is left
- What is accepted while the store is away rests on the coordinators' disks alone. A worker that joined in that time is unknown to old disks, and if they pass for good ones, it may overlap with another at a host until its next renewal.
- A deposed leader's disk can still pass for good, if the others lost theirs within one upload of taking over.
- An old set of coordinators that is still alive learns that it is fenced at its next write, within 15 s. Until then, or while it cannot reach the store, it shows its own last counts.
- The copy is not redundant. A damaged object stops a restore until the operator gives up what it held.

## Later fixes, from the long end-to-end tests
We had run those tests only in part, and the whole of them found three defects.

- **A cluster that was restarted on a full store did not come up.** Claiming an epoch takes a write, and without the API nobody could delete a crawl to make room. We thought of keeping some ballast in the store, to
  delete at such a time, but workers would race the witness for that room. Instead the claim is put off. The epoch opens after the usual comparison, which only reads, and each head takes along what the store has of it,
  so that users are shown just that. Nothing new is shown or collected until the claim has been made. If other coordinators have used the store by then, this set stops, and catches up when it is restarted.

  Our first version of that was unsafe, and 21 of 500 storms of failing disks showed it. The epoch's number was recorded nowhere, so old disks used it again, with the same tokens, and workers ignored a leader that
  seemed to be older than the last. A full store can record only a deletion. So each claim sets six numbers aside as empty markers, and an epoch that cannot be claimed takes one by deleting it. After five such
  restarts, or if all disks are empty, the cluster waits for room.
- **A change could be refused with "the crawl is finished" while its status said "running"**, since only the status waited for the witness. The refusal now waits too, and is a 503 if the store is away.
- **A cancel could answer with counts that rose later**, when the leader died just then. The wait of 900 ms was meant for the store, but an election used it up. The answer now gives up only if this
  coordinator's own attempts to reach the store are failing.

## Later fixes, from a review of the full store
An independent review found four holes in the epoch that is opened on a full store, and reproduced each in simulation. All are closed.

| the hole | now |
|---|---|
| An unclaimed epoch kept its low number, and closed a later set's claim. That set's snapshot then won every restore, and a count fell from 8 to 3 | The unclaimed epoch stops if it finds a claim with a higher number |
| Each try at opening took a spare number. If reads failed for 3 s, all were gone, and the first restart did not come up | A group takes one number for all its coordinators and tries: see below |
| A folder did not sync deletions, so a power loss could bring a spare back, and a token was issued twice | Deleting an object of up to 64 bytes is synced. Our first fix synced only empty objects, and spares are not empty. Syncing every deletion would have added a sync to each piece of garbage |
| Copies of the disks are started on a full store while the old set still runs. The old set witnesses more when room appears, and the new one takes that for an object that was on its way. A count fell from 4 to 3 | The new set fences the old one by a deletion: see below |

### A full store can fence
An epoch was closed by storing a marker, which a full store refuses. We weighed these, and built the last.

| option | why not |
|---|---|
| Serve nothing until there is room | The simplest by far, but users need the API to delete a crawl |
| Number epochs by the clock, and drop the spares | Tokens would then rest on clocks, and it fences nobody |
| Let the new set yield if the old one has stored more | It cannot tell a live set's object from a dead one's that landed late. It would stop, or drop what it had accepted, for no reason |
| Make deleting the claim the only way to close an epoch | It would remove the markers. But an upload that lands late brings a claim back, also when the store has room |
| **An epoch is open while its claim exists and no marker closes it** | It costs a second read for each object, side by side with the first |

So a group that convenes on a full store deletes the other claims, and then lists, which is the same argument as before. Empty disks no longer need an exception, and can be restored while the store is full.
The design is not simpler than it was: the spares stay, since nothing else records that a number has been used.

The spares ran out because each coordinator deleted one before the group had agreed on anything. Now the number goes into the ledger first, where only one coordinator's write succeeds, and the spare is deleted
before the epoch opens. A claim is also stored after its spares, since a store that filled up in between was left with none that could be used. Both reproductions are now tests, which fail without the change,
and 500 storms of failing disks pass.

Two cases are left, and both need a second set beside a live one. A claim that is on its way can still land after it was deleted, if room appears just then. And two sets that both convened on a full store have no claim
to delete, so the first to find room wins, and the other may stop it as it stops itself. Later checks found [two more](bug-L1-old-disks.md#late-uploads-and-a-full-store), which need no second set. That file says how they were mended, and what is left.

## Later fixes, from a thousand seeds
- **A crawl that nobody knows.** Seed 217 lost a crawl with all disks after two requests, and before its POST was answered. The repeated POST made another, and the judge took the first for a stranger.
  An id made from the idempotency key would hide that, but not safely. Ids must sort by time, for lists, WASAPI and the expiry of keys, and a key may be used again after a day or a deletion, when the old id's objects may still exist.
  Starting a crawl only once it is witnessed would add an upload to every start, about 20 ms to the present 7, and could not hold while the store is away. No promise was broken, so the judge was wrong. It now charges such requests to the
  crawl that took the lost one's place, under every rule, provided that the lost one was never witnessed and asked before the epoch that lacks it.
- **124 calls to the store in a second**, where seed 40 allows 120. We expected retries after the outage, and found none. A merge of files read each table's root eight times, once for each kind of row, and a new holder read
  runs of a few hundred bytes block by block. Each is now read once. The most in a second fell from 138 in 60 runs to 95 in 100. What remains is the work of a frontier that has 10 KB of memory, and no rule bounds its rate.
- **All coordinators restart while the store is away**, in `lab run small-sites-in-faults`. They cannot know that their disks are not old, so any count might be lower than one that was shown, and any token one that was used.
  The audit now leaves the time from that restart until the store's return out of the ten seconds that it allows. With the fault at its first time, seed 9105 passes.
