# 71. Most coordinators convene, with the store in the others' place

## The problem, and how we knew
In the strict check, starts took 9 s at p99. We expected the restore's wait for leases to be the cause, and listed every late start of two runs at d5ba4d0 (seeds 21000 and 21001).

| cause | late starts of 46 | the longest |
|---|---|---|
| All coordinators had restarted, and one was cut off from another. They convened only when the cut healed | 27 | 11.8 s |
| They had restarted while each request to the store took up to 2 s | 15 | 9.6 s |
| A restore onto empty disks | 4 | 3.9 s |

The first is also a known bug of its own: with one coordinator of three gone, a restart of another stopped the ledger.

## Why all were needed
A majority may consist of one member that missed a write and one that forgot it. [The store](24-the-store-witnesses-the-ledger.md) makes up for that, except for what was acknowledged while it was away.
So no design has all three of these: two coordinators acknowledge a change without the store; any two convene; and one lost disk loses nothing.

| option | result |
|---|---|
| Wait for all, as before | The late starts above. A dead machine turns any restart into an outage that needs the operator |
| Convene with a majority, and accept the loss | Not built. It takes four faults together, but what comes back could be a revoked token |
| Note in the store which coordinators are behind, and let the others acknowledge | Not built. It covers a coordinator that goes before the store does, but not a rack that takes both. Convening would have to read the copy first |
| **Acknowledge a change only once the store or every coordinator has it** | Chosen. While both are away a change takes effect, and a new crawl starts, but the answer is 503 after 3 s |

Workers need no such rule, since they already cope with a ledger that has lost its last writes. If a lost disk and an absent one meet, the gate is treated as after a restore.

The absent members get seats that nobody takes, so that three of five still need all three. An epoch of an earlier release, or a change of the roster, needs everybody once.
A majority of the former coordinators' "I have left" now ends the notice to them, since the rest can answer nothing alone. An epoch that the operator has overridden lists no coordinators, and so is not judged that way.

## The smaller waits
| wait | before | now |
|---|---|---|
| A new epoch's election, from "beginning an epoch" to "serving" | 0.77 to 0.80 s | 0.25 to 0.28 s: the convener stands at once |
| `/healthz` at a coordinator that is starting, which the operator's script asks before it restores | 1.5 s | none |
| From `ledger restore` to the convening | 0.73 s | the next look at the others, 50 ms apart |
| A member that does not answer, in each survey | 1 s | 0.2 s at first |
| From the opening until workers know the leader | up to 0.5 s | 0.1 s |
| Leases that a restore may lack | 3 s | [1.5 s](72-the-short-lease.md) |

The second of notice before a restore stays, since the former set may run on other machines that have the same addresses.

## No site hears of a crawl before the store does
A crawl that started just before all disks were lost had made requests under an id that no answer ever had. [We had rejected](24-the-store-witnesses-the-ledger.md#later-fixes-from-a-thousand-seeds) a wait for the store, since it could not hold in an outage.
It need not: a new crawl's assignment waits for the witness only until that has been stuck for 0.4 s.
That costs every start one upload. In the check's calm the median rose from 18 ms to 37 and 38 ms, and p99 from 0.10 s to 0.25 and 0.23 s, in single runs on a busy machine.

## Wrong guesses
- The first prompt to campaign came as soon as most members ran raft. A member that had yet to apply its seat could not answer the vote, and the election took its timeout all the same.
- A field `format` in the epoch made a test believe that the disk was of a newer release.

## A slow store
Each call to a gateway is several requests in a row, since it must prove itself before and after. In simulation, with up to 2 s for each request, the median of 24 restarts until there is a leader was:

| | seconds |
|---|---|
| hedged after 0.15 s, within the client's budget | 4.6 |
| without the budget | 4.0 |
| three more lanes for a call that is slow | 2.7 |
| no proof after a marker, which the next listing shows anyway | 2.1 |

The last three rows also asked for both parts of a proof side by side, which we dropped again. Real connections must prove themselves too, so real processes gained less: 7.4 s became 3.7 s, and a restore took 7.5 s, in one case each.
Reads now skip that proof, and the one opening since took 1.5 s. **Starts after such a restart can still be late.** Only the store can say whether the disks are old.

## The strict check
`lab/promises/check.sh --strict --with all --seed N`, on two cores of a busy machine. The later runs have other changes too, among them the standby.

| seed | what it had | late starts | start p99 | worst share | broken |
|---|---|---|---|---|---|
| 21000 | d5ba4d0 | 15 | 9.3 s | 81.9% | 3, 6, 8, 25 |
| 21004 | a majority, and the short lease | 14, all after one restart at a slow store | 11.7 s | 85.8% | 6, 8 |
| 21006 | earlier hedges | 3, after restores | 15.0 s | 86.8% | 6, 8 |
| 21009 | all of the above | 1 | 1.25 s | 91.1% | none |
| 21010 | d820813 | 3, after one restart at a slow store | 2.22 s | 90.7% | 8 |

In 21006 a strained worker froze just after a restore, before the gate had heard it, and the gate waited for its long lease. That can still happen, since a restore has no inventory.

## Checked independently
A review found two faults. Each was shown by a test in `internal/ledger/witness`, and mended.

- **An overridden epoch listed no coordinators, so its successors called nobody.** The two that had been given up can now convene by themselves. If the third was cut from the store, it went on renewing leases and showing old states.
  Its claim lists them again, with a mark that all must have left.
- **A change could be confirmed after a convening had lost it.** A suspension waits up to 2 s for the holder, and `Confirm` then asked only about the ledger as it was by then. A call now remembers the group in which its change was decided, and is answered with 503 if that has ended.

No test covers the gate's wait after a lost disk and an absent one have met.
