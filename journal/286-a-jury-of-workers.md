# 286. A jury of workers

The rules are in `internal/wire/jury`. This file continues [72](72-the-short-lease.md).

## The problem
When most coordinators restarted, every permit ran out within 1.35 s. All open requests were cut, and every worker gave up its hosts.
A prototype without any safety had raised the strict check's worst share by 0.4 to 4 points. The aim was 94% in nine storms of ten.

## The options
| option | result |
|---|---|
| Most coordinators vouch that there is no quorum | Tried in the model only. A coordinator that is dead vouches for nobody, so the permit has run out when it is back: see below |
| The same, and their word revives a permit | Unsafe. A coordinator on an old or empty disk cannot know that the lease ended, or that a stop was confirmed, while the worker was cut off. Reviving fails in the model |
| A longer lease for all | Not built. Every lost worker would cost as much more |
| A jury that also vouches when the coordinators are silent | Not built. It would ride out a power cut. But a cut between workers and coordinators looks the same, and a cancel would then take 12 s where it takes 2 |
| **A jury of workers that vouches while most coordinators refuse its calls** | Chosen |

Of 100 permits, so many outlast a restart (`go test ./internal/wire/jury -v -run OnlyWorkers`):

| the coordinators are down for | 0.5 s | 0.75 s | 1 s | 5 s |
|---|---|---|---|---|
| they vouch themselves | 100 | 47 | 0 | 0 |
| workers vouch | 100 | 100 | 100 | 100 |

The strict check keeps them down for 1 s or more in most of its restarts, and a process then needs time to listen. So we did not build their vouching for real processes.

## The design
- **A vouch is a beat with other voters.** Both use one memory and one count of votes. The ledger asks by lease, so a worker that died in the restart loses its lease as early as before.
- **The ledger needs half of the jury, and a rider needs the rest and one more:** 4 and 5 of eight, 3 and 4 of six, 1 and 3 of three. With majorities, the loss of one rack of two could delay every recovery.
- **Any coordinator passes the question on,** since a leader that cannot call the workers still has to end leases.
- **A ride lasts for 12 s,** and not for the prototype's 30. That is also the wait for a jury that cannot be asked, and the documents already allow a lease 12 s.
- **The jury changes as a whole.** The ledger asks the former one too, for 12 s. Changing one juror at a time would need such a wait for each.

## What else had relied on a short permit
- **The inventory on the coordinators' disks.** It was trusted because putting old disks back outlasts a lease. A ride outlasts that, so the first gate after a restart now waits for every lease, as after a restore. Riders keep their hosts meanwhile.
- **A crawl that is taken from a live lease,** such as a new crawl on a silent worker. Its new holder could confirm a stop while the old one rides. So that answer waits until 2 s after the move, and for the jury.
- **The rest for a frozen worker's slow requests** counted from its last renewal. After a restart it counts from the lease's end.

## How it is checked
`TestNoRideOutlastsItsLeaseOrAConfirmedStop` is a seeded model with late and lost messages, one-way cuts, jurors that vouch at will and restart, changes of the jury, a store that lags, and restores.
It passes 3,000 seeds, of which 1,802 have a ride. Each of twelve variants without one rule fails. The model has one rider and no gate, and its search is random, not exhaustive.

`internal/faulttest/rides_test.go` runs the real code through restarts on own, empty and old disks, and has a jury vouch while the ledger works.

## What it gains, and what it misses
`lab/promises/check.sh --strict --with all --calm 85 --seed N` ran b210c05 and then this change alone, in turn, on three cores of a crowded machine. All six runs passed.

| seed | 28601 | 28602 | 28603 |
|---|---|---|---|
| worst share, before | 93.3% | 93.1% | 94.2% |
| with the jury | 93.0% | 90.8% | 95.7% |
| starts among faults at p99, before | 1.00 s | 1.80 s | 1.49 s |
| with the jury | 0.53 s | 2.34 s | 1.81 s |
| slots in use for 6 s from a restart on old disks, before | 59% | 54% | 49% |
| with the jury | 85% | 91% | 73% |
| the same on empty disks, before | 71% | 58% | 52% |
| with the jury | 85% | 91% | 87% |
| slot-seconds lost in restores, before | 242 | 322 | 157 |
| with the jury | 14 | 13 | 0 |
| slot-seconds lost while the gate waited for leases, before | 35 | 38 | 14 |
| with the jury | 92 | 190 | 114 |

**Workers do keep fetching, but the worst share has not measurably risen. The aim is missed:** one run of three reached 94%, as before.

- **The gate's wait takes back about half of the gain.** One worker that is lost in a restart now holds up every new grant. That made a start of 2.7 s in 28602. The rule is needed: without it `TestOldDisksGiveAwayNoHostThatARiderIsAsking` breaks politeness in three seeds of three.
  [302](302-the-inventory-after-a-ride.md) has since narrowed that wait to workers that may have ridden.
- **A ride can lower the worst share.** While nobody fetched, nobody was owed anything. Now riders deliver slots, and the crawls of a frozen worker, which cannot move without a ledger, are owed their part. We think that this cost two giants 2 points in 28602.
- **Most of the loss was never in restarts.** Lost holders and loading under a new token cost the worst giants 3 to 4 points, with or without rides.
- One restart of two coordinators in 28601 had no ride. A worker was frozen and another had a lossy link, so too few jurors may have vouched.

It has not met more than six workers. With 1,000, each juror would get 1,000 new connections within a second, and 2,000 calls or more in each second of a ride. If it cannot answer them, permits run out as they did before.

## Wrong guesses
- The test of old disks first passed with its rule taken out. The ride ended before the second crawl began, so the test now keeps the jury vouching.
- The fault tests had no ride in some seeds, and we suspected the timing of the jury. Those seeds give a worker so little memory that it cannot go on without commits.
