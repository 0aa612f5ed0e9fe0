# 401. Recovery under steady slowness

## The problem
At full size some orphans saved again after 108 s, or never ([370](370-where-the-time-goes.md)). An independent check reproduced four causes on one machine.
In two of them a clock started anew before it could run out. In the other two a crawl waited for something that would never come, and did not say so.

## A load that is given up
A worker that seemed cut from the store released every crawl that it was loading. The next holder began the same slow read, and released it too.

- Never abandoning a load mends that, but a cut worker would keep its orphans for the 10 s of a bar.
- Abandoning it only if the worker's own probe fails mends one slow disk. It does not mend workers that are all slower than the probe's second, while the leader is quick.
- So the head also counts the holders that have abandoned it since its last commit, and the fourth keeps it. A worker could not count that alone: among a thousand, a crawl seldom meets the same one twice.

We had guessed that the simulation would show the second case as a crawl that never saves. With five workers it saves in the end, because most then count as failing, and none is told that it is cut off. So the test counts the holders.

## A lease that never ends
After a stall of the ledger, silence counted only from the stall's end until "the workers are back". Any late worker's return made that false again.

- Waiting for returns only during two seconds after a stall mends the script. It would evict the workers of a large cluster that take longer to come back one by one.
- Now only a return from that very stall counts. Each worker has at most one.
- That is not enough if most workers are late or dead. So silence also counts in the leader's pulses, which no stall and no new leader takes back.

## Most workers lose the store
A worker was barred only while most were well. Now one well worker is enough if the trouble is plainly the failing worker's own.
That is a full disk, or a store that answers the leader but takes no connection from the worker. A worker that connects and is never served may be waiting at a swamped store, so it gets a minute.

An upload by the well worker cannot serve as proof, since that worker is idle if all crawls lie on the others. At first we took it for well without any proof.
An independent check then cut all workers off, and four crawls went to the idle one and fetched 134 pages again. So the leader now has idle workers probe the store.

## Crawls without a place
Admission counted crawls, and placement counted partitions. Now both count partitions, as *places* (`ledger/rules/places.go`).

- A divided crawl may pass the default `max_running` by its own size, or whole crawls would keep it out for ever. It may not pass what the workers take at the most, or it would go to and fro between the queue and running.
- An operator's `--max-running` still counts crawls.
- An orphan goes to the head of the queue after 12 s of pulses, while more places are taken than the workers have. Showing a position beside `running` would have left it outside the queue's rules for tenants.
- Without any worker, crawls stay `running`. Queueing them all would silence the alerts that nothing is saved.
