# 270. A divided crawl has a head for each part, and one record

## The problem
One holder keeps about three borrowers busy ([entry 235](235-twelve-workers-and-four.md)), so a giant needs several. But the ledger's keys, the leader's plans, the gate's tables and the workers' maps all named a crawl where they meant a partition. Users must still see one crawl.

## How a part is named
| option | verdict |
|---|---|
| A new field beside `crawl` in each of a dozen messages, and a pair as the key of each map | No. Every place that forgot the field would take one part for another, and would still compile. |
| Child crawls that the API hides | No. Each list, count, webhook and quota would need a condition, and a new one would show the children by default. |
| **The field `crawl` has the partition's id, `CRAWL.N`** | Holding, committing, standbys, lending and slots work unchanged. The few places that mean the whole crawl ask `PartitionID.Crawl`. |

In the ledger the default is the other way round. Parts are in a map of their own, so the forty loops and look-ups that are about crawls never meet one. Only the decisions on holders call `Crawls.partition`.

## How parts follow their crawl
A suspension could have written all heads with the record. With 64 parts that each commit once a second, it would often conflict, and a batch of 32 admissions would write 2,000 keys at each resume.

So no change of the record writes a part's head. A part shares the crawl's record in memory. It is an orphan while the crawl runs and it has no holder, and its assignment says `run: false` otherwise. Resuming, leaving the queue and taking a finish back needed no code. A part's commit depends on the record's key, and not on the root's head, so commits never conflict with each other.

The one change that must see all parts is a lower `max_pages`. It depends on every head, and is refused below the sum of their pages.

## One share
Each part has an account in the planner, with the fraction of the weight that it has of the crawl's demand. A test compares 200 random clusters with the same clusters undivided: all shares agree within 0.01 slots, also under a tenant's total weight.

At the gate the parts are one crawl. They share its connections at a host, and take turns at a crowded address as one.

## `max_slots`
It means requests open at once, and a holder keeps to it by counting its visits.

| option | verdict |
|---|---|
| The planner caps the sum of the shares | No. That bounds an average, and a crawl whose demand is met may exceed its booking. |
| The root grants slots as it grants pages | It would be exact and use all slots. But a slot must be taken back before it is given out again, through the loss of any holder. Not built. |
| **Each part's assignment has an even share** | Exact, in ten lines. A part that has no work leaves its share unused, the limit cannot be below the number of parts, and such a crawl is not split. |

## Garbage
The plan was that the ledger checks whether an adopted object is one that a part's head holds. No such check is needed. A part names a span until the root has committed it, and a root whose commit is accepted has the latest token. So whatever that root newly adopts, a part's head still names. [The model](271-the-model-with-garbage-and-redirects.md) confirms it.

## What else a part needed
- **A restore** gives every head of a divided crawl a new token. At first only a commit that caught up was to be rejected. But an idle holder makes no commit, and would have answered from memory that is ahead of the ledger.
- **A cancel** leaves links in the mail, and pages that the root has not adopted. No frontier has those, so the collection's backlog marks the crawl as unlisted, and a watch searches its pages.
- **A crawl that deduplicates against its collection** holds deleted crawls of that collection until it ends. A whole crawl frees them by getting a new holder. A part may have committed a need that the root has yet to adopt, so that is not enough here.
- **A suspension** settles each part's log too, or every part would keep some shared packs alive for months. The root's position says how much of each part it has adopted, so the ledger can let a resting part's last spans go.

## Wrong guesses
- That a part's new token could be shown as soon as the backup has it. With every crawl of `mixed-storm` divided, the audit found 16 times that a replaced holder's pages were counted after its successor had appeared. From outside that looks like a write under an old lease. A part's head now lists its former holders, and the new one is shown once the root has adopted what those committed.
- That the parts' heads could go when the crawl ends. The backlog reads their frontiers, and the collector must keep their packs until the root's log is dropped. They go with that, and the root's head keeps their last tokens.
- That a worker's commits are independent. A part that pauses or splits writes the root's head, and etcd refuses a transaction that writes a key twice. Such a commit waits for the next decision.
