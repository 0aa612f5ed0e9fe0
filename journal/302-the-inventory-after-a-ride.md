# 302. The inventory after a ride

This file continues [286](286-a-jury-of-workers.md).

## The problem
Old disks can pass for good ones, and their inventory may lack a host that a rider is asking. So the first gate after a restart waited for every lease. A worker that was lost with the coordinators held up all new grants until its lease ended.

## The options
| option | result |
|---|---|
| Trust the inventory once the jury is quiet about each unheard lease, as 286 proposed | Unsafe. A rider that a follower has renewed needs no jury any more. It keeps its hosts, although it may not reach the leader |
| The same, for leases that have not been renewed, whenever the jury falls quiet | Not built. Every host would have to rest from that moment, and such a lease ends about then anyway |
| **Ask once, whether the jury was quiet when the former epoch ended** | Chosen. Such a lease has stopped just as all leases did before there was a jury, so the old argument holds |

The gate grants nothing until it has heard every other lease, or seen it end. A starved lease is one of those, which replaces a rule of its own.

Each coordinator has its own idea of when the former epoch ended. So a worker whose ride has run out always gives up its hosts when a new epoch renews it.

## How it is checked
`TestOldDisksGiveAwayNoHostThatARiderUses` adds the gate to the model. It passes 3,000 seeds, and fails without any one of three rules. The second of them is the one that the proposal lacked.

`TestAWorkerThatIsLostWithTheCoordinatorsHoldsUpNoNewCrawl` runs the real code. Without the change it fails in four seeds of four, where the crawl waits for 1.5 s.

## What is left
A worker that is lost during a ride, or cut off after one, still holds up every new grant until its lease ends. So does any lost worker after a restore, as before.

## Rides with 120 workers
An independent check restarted the coordinators of 120 workers five times, with all processes on four cores. No site saw a rest that was too short.
Nobody rode in the first restart. In the other four, every worker that was not frozen did. The likely reason is that the first had to open about 1,000 connections to the jurors within half a second, which the later ones found open.
A connection is closed after at most a minute without a call, so real restarts are like the first. Keeping the connections open was not tried.
