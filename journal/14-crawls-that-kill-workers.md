# 14. Finding a crawl that kills workers, and no other

## The problem
`recover` does not catch a stack overflow, a panic in an unguarded goroutine, or the OOM killer. Failover
then hands the same page to the next worker, and one crawl can take the whole cluster down.

We built two systems for this, one after the other. *Cells* run a suspect in a child process, and needed evidence from the dead worker. *Quarantine* stopped a suspect for a while, and needed none.
[Now cells do the whole job](#keeping-one-system-cells), and quarantine is gone.

## Cells

### A death alone accuses nobody
The first design made suspects of all the crawls on a worker that died alone. On a cluster with one crawl,
three `kill -9` of its holder would have paused it. So an expired lease accuses nobody, which also
disposes of racks, restarts, freezes and partitions without a rule for each. Only the next process in the
dead one's directory accuses, and only from what the dead one wrote (`internal/crash`).

- **Crash output.** Goroutines carry their crawl as a label, and the first in the traceback is at fault.
  `SIGQUIT`, `SIGABRT` and `SIGSEGV` from an operator also print one. We first told them apart by name, and
  the test that sends `SIGSEGV` made a worker blame its own work; the signal's code is what says that it was sent.
  The file lacks the line `fatal error: out of memory`, which goes only to standard error.
- **A note of runaway memory**, written from 92% of `--memory` and withdrawn below it. Our first guess named
  whoever was at work in most tracebacks. Near the limit everyone is, helping the garbage collector: on one
  worker an innocent crawl was put on trial. Now the heap profile names the function that holds most, and a
  crawl whose goroutine is in it scores eight times as much. That case has passed since.

### A child process, not a whole worker
The design gave a repeat suspect a worker to itself. That takes 64 slots from the innocent, and a cluster of
one worker has none to give. A cell is the same program as a child of the holder, with 4 slots and a lease of
its own that is marked as draining, so the rules for placing and borrowing already leave it out. A trial lasts
5 minutes, doubles with each further strike, and is forgotten an hour later. Only a death in a cell pauses a
crawl, so misleading evidence costs an innocent one some minutes of speed.

    FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run Poison -v

The triggers are laid over the source with `go build -overlay`. Five innocent crawls run beside each:

| poison | workers | workers lost | paused after | once resumed: paused after, workers lost |
|---|---|---|---|---|
| stack overflow | 1 | 2 | 9.3 s | 2.1 s, 0 |
| stack overflow | 3 | 2 | 9.6 s | 1.2 s, 0 |
| unguarded panic | 2 | 2 | 7.5 s | 2.0 s, 0 |
| endless allocation | 1, and 3 | 2 | 9.6 s and 9.8 s | 3.3 s and 4.1 s, 0 |
| panic in its own work | 1 | 0 | 0.4 s | |
| damaged log | 1 | 0 | 2.6 s | |

Six signals in a row at the holder of a lone crawl, on one worker and on three, accused nobody.

### What cells did not do
- A worker that is never restarted on the same directory reports nothing, and nor does one that is killed before it
  can write. [Deaths without evidence](#quarantine-for-deaths-without-evidence) deals with those.
- The allocation in the test is ended by the worker itself, 512 MiB beyond its limit. The kernel's OOM killer
  leaves the same note, but was not used.
- Up to four cells come on top of a worker's slots and memory.

## Quarantine, for deaths without evidence
Cells needed a dead worker's own evidence. An independent check had a site send `SIGKILL` to its crawl's
holder whenever one page was asked for, which is also how a fast OOM kill looks. On three workers that was 22 deaths in 40 s, with
no end to come. Three of six innocent crawls moved along with it, and saved 7 to 23% of what the others did.

The difficulty is that our own fault runs look much the same: they kill a crawl's holder again and again, and that crawl is innocent.
So whatever follows must be cheap when it is wrong, and cannot be a pause.

### Options
Only the last was built.
- **Scatter a dead worker's crawls.** It does nothing on one worker, and the culprit still kills whoever takes it.
- **A cell.** A worker has four, of four slots each, and after a few deaths on a small cluster every crawl is equally suspect.
- **Quarantine**: the crawl has a holder, but does nothing for a while. If the deaths stop until it returns, the next one is longer.

### The rule
It was `internal/ledger/quarantine.go`, and a small record in the head of a crawl that has lost a holder within the last minute.
- A lost holder is one point, or four if it died within 2 s and no page was saved. Every 5 s under one holder halves the points.
- From 16 points a crawl is a suspect. Of one worker's suspects only the worst sits out; of several that are alike, half.
  The worst has the longest *streak* of four-point losses, or else most points. A holder that lasts 2 s ends a streak.
- That lasts 3 s, or twice as long as the holder lasted. It doubles when the crawl returns alone and is the worst suspect again, and twice
  if that death was worth four points. It stops at 10 minutes, and is stretched at random by up to a half.
  It is then put off until no other quarantine of that worker ends within 3 s of it.
- If its holder dies while it sits out, it is cleared and starts at once, unless another crawl there has just earned four points.
- The ledger does not know who borrows. So a page that was out with two borrowers that fell silent is left to the holder.

### Measured
The real ledger on a simulated clock, with workers that restart in 0.2 s, and 30 innocent crawls, half of which take 20 s to save a page.
A *deadly* crawl kills in 50 ms; an *insidious* one saves a page, and kills after 3 s. Median (worst) of 60 runs,
under the first rule, which had no streak and no spacing ([what changed](#a-later-fix-several-culprits)):

    go test ./internal/ledger -run Quarantine -v -count 60

| culprits | workers | deaths in the first minute | in ten | longest that an innocent crawl sat out, in all |
|---|---|---|---|---|
| deadly | 1 | 12 (13) | 14 (15) | 11 s (16) |
| deadly | 3 | 8 (12) | 10 (14) | 3 s (10) |
| deadly | 10 | 8 (8) | 10 (10) | 0 |
| two deadly | 1 | 59 (124) | 63 (152) | 22 s (39) |
| two deadly | 3 | 17 (27) | 21 (31) | 8 s (25) |
| insidious | 1 | 17 (17) | 26 (27) | 17 s (34) |
| insidious | 3 | 16 (17) | 22 (23) | 0 s (7) |

Nobody sat out at all, on one worker or three, when a crawl's holder was killed 12 times a second apart or 100 times 6 s apart, when 100
random workers were, or when all were killed 12 times, 3 s apart.

The check's own attack, on real processes (`FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run HolderKilled -v`):

| workers | deaths before the first 15 s of peace | the last of them after | pages that the six innocent crawls had by then |
|---|---|---|---|
| 3 (three runs) | 7 or 8 | 6 to 20 s | 205 to 373 |
| 1 (six runs) | 9 | 21 to 29 s | 150 to 256 |

### Wrong guesses
- **Equal quarantines.** With two culprits, an innocent crawl sat out for 4 minutes. It seemed to return in step with one of them, so lengths
  became random, but that did not mend it: 5.6 minutes was seen afterwards. It doubled whenever it was the worst suspect in a storm. Now only
  a crawl that has just returned can double, and a sudden loss ranks before old points.
- **Stopping the points at 16**, so that nobody leads merely for having seen most deaths. That forgets which half was already tried: one
  deadly crawl on one worker cost 43 deaths instead of 14.
- **Charging whoever the head named.** When all workers die, crawls are handed to leases that are dead but not yet known to be, and that
  looked like a sudden loss. Now a worker renews its lease as it takes such a crawl, and one that was not heard since counts for nothing.
- **Not waiting for that renewal.** It passed on a busy machine. On a quiet one the kill came first, no loss counted, and five runs of six
  on one worker never ended. A crawl with two points or more now starts only once a renewal is answered; an ordinary recovery does not wait.
- **36 runs are enough.** In 75 more with two culprits on two workers, an innocent crawl sat out for over a minute four times: it had returned
  just before a culprit, with more points. Doubling only when nobody else is as sudden cured that, but the culprits then doubled too seldom
  (up to 381 deaths). Then a later return stopped the doubling, and deaths that went on took it back. That only thinned the tail.

### A later fix: several culprits
With two culprits the test still failed now and then (3 of 2,160 runs on one worker): an innocent crawl sat out for over a minute.
A trace of every verdict showed that the halving forgot its results.
- A culprit that had sat out had *fewer* points than the innocent crawls that had been there for the other's deaths. So they all had to be
  sent out, one or two to a death, before its turn came.
- They then all returned within the same second as the culprits, so the next death told nothing, and it began again.
- Living through a quiet spell took no points away.

The search ended only by luck. Now the streak ranks, which a quiet spell ends, and the halves return 3 s apart. That is how a shared channel
resolves collisions by splitting, and its cost is bounded. The taking back of doublings, and its two thresholds, could go.

The same test with more habits put in its table, on one worker. Median (worst) of 40 runs, or of over 900 where there is a star:

| culprits | deaths in ten minutes, before | after | an innocent crawl sat out, before | after |
|---|---|---|---|---|
| deadly | 13 (15) | 14 (14) | 11 s (20) | 17 s (19) |
| two deadly | 61 (334)* | 21 (23)* | 19 s (80)* | 26 s (40)* |
| two deadly, the second 7 s later | 76 (230) | 29 (33) | 24 s (46) | 47 s (60) |
| three deadly | 147 (792) | 29 (32)* | 32 s (229) | 38 s (59)* |
| five deadly | 616 (1,096) | 43 (47) | 290 s (381) | 62 s (78) |
| two that kill after 1.5 s | 31 (216) | 20 (29) | 18 s (80) | 19 s (41) |
| one that saves a page, and kills at 0.2 s | 963 (991) | 46 (65) | 233 s (243) | 9 s (26) |
| a deadly and an insidious one | 1,227 (1,297) | 219 (229) | 206 s (215) | 322 s (407) |

So the price of taking turns is that the unluckiest crawl usually waits longer; the others work meanwhile. With two culprits on one to three
workers none of 3,000 runs failed, nor any of 12,210 under the first variant below. The attack on real processes, on one worker, cost 9 to 11
deaths in 36 runs (9 or 10 in eight runs before). Three variants lost:
- **Ending a streak when a page is saved.** On real processes the culprit sometimes gets its one other page in, and the search began again:
  up to 13 deaths in 36 runs.
- **No alibi for a crawl with a streak, while there are other suspects.** It ends the deaths of the last row (46), but innocent crawls then
  earn doublings: one sat out for 454 s, and the row above it went from 9 s to 67.
- **Counting as a rival whoever began up to 2 s earlier.** Two culprits that kill after 1.5 s then kept each other from doubling (5 runs of 40).

### What quarantine did not do
- A crawl that needs more than 5 s to kill is never caught. Its neighbours work for that long between restarts.
  This was looked at again, and stays. The ledger sees exactly the same when someone kills an innocent crawl's holder every 6 s. Only sending
  the crawl out would tell them apart, and `TestKillsFromOutsideCostNoCrawlAnything` forbids that. A longer half-life would only move the line.
- A culprit that saves pages, or needs more than 2 s, clears any other culprit that sits out on its worker. With two, the deaths may then not end.
- The culprit is never paused, so it costs a restart every 10 to 15 minutes until someone suspends it.
- Whoever kills a crawl's holder 16 times in a row, each within 5 s, or 4 times before it can save a page, has it sit out.

## Keeping one system: cells
Two systems for one problem were one too many. Quarantine could not be the one to stay: it never has a crawl alone, so it may never pause one, and a culprit with evidence would cost 10 to 14 restarts where a cell costs 2.
We had dismissed cells for deaths without evidence because every crawl of a small cluster is equally suspect, and a worker has only four. That assumed trials of five minutes. But a crawl that kills within a second shows that within a few.

The rule is `internal/ledger/rules/losses.go`. Only the leader applies it; following the ledger merely records a loss.
- Points are earned as before. From 16, a crawl is tried in a cell for 5 s and twice as long as its last holder lived. One death makes as many suspects as four cells can try in 30 s, the worst first.
- A crawl that lives through its trial, or whose worker dies without it, is cleared. One whose cell is killed three times, while the worker lives, is paused.
- Some kernels kill a whole container for one process's memory, so that the worker dies with its cell. That looks like a lost machine and pauses nobody. The next trial waits for 5 s, then eight times as long each time, and runs beside no other.

Streaks, alibis, halving, spaced returns and chance are gone. The rule has 126 lines where quarantine had 176, but the worker's side grew by nearly as much, so the gain is in concepts and not in lines.

### Measured on the same runs
The simulation is the one above, with cells added. Median (worst) of 10 runs for quarantine, and of 30 or more for cells. The last two columns are the longest that any innocent crawl did nothing; it also spent up to 12 s in a cell.

    go test ./internal/ledger -run StoppedAlone -v -count 30

| culprits | workers | deaths in ten minutes: quarantine | cells | idle: quarantine | cells |
|---|---|---|---|---|---|
| deadly | 1 | 14 (14) | 5 (5) | 16 s (19) | **21 s (21)** |
| deadly | 3 | 10 (12) | 6 (6) | 2 s (8) | 0 s (7) |
| deadly | 10 | 10 (10) | 6 (6) | 0 | 0 |
| three deadly | 1 | 28 (31) | 5 (5) | 35 s (50) | 21 s (21) |
| three deadly | 3 | 28 (33) | 9 (11) | 12 s (23) | **11 s (37)** |
| insidious | 1 | 26 (27) | 16 (16) | 20 s (34) | 11 s (12) |
| one that saves a page, and kills at 0.2 s | 1 | 48 (63) | 16 (16) | 10 s (28) | **15 s (35)** |
| a deadly and an insidious one | 1 | 222 (231) | 5 (5) | 322 s (371) | 21 s (21) |
| a deadly and an insidious one | 3 | 69 (89) | 20 (22) | 36 s (74) | 0 s (6) |
| deadly, and its cell takes the worker with it | 1 | 14 (14) | 9 (9) | 16 s (18) | **35 s (53)** |
| the same | 3 | 11 (12) | 10 (10) | 4 s (7) | **5 s (21)** |

Cells never cost more deaths, and except in the last two rows the deaths end, where under quarantine they went on. The price is in bold: on a small cluster, the last suspect in the queue can wait longer.
Kills from outside still cost no crawl a moment of waiting or of a cell. On real processes the check's attack ended in a pause after 6 or 7 deaths of workers and 12 to 20 s (four runs), where it had cost 7 to 11 and never ended.
The poisons with evidence still cost two workers each.

### The loser: catching slow killers without evidence
In c611052†, removed in 6ab5311†, points faded only while other workers were dying too. That stopped a crawl which kills every 10 s after 17 to 20 deaths; otherwise it costs 58 in every ten minutes.
But when an innocent crawl's holder was killed every 6 s, it and its neighbours spent 28 s of the ten minutes in cells. The ledger cannot tell the two apart, and our fault test allows kills from outside no such cost.
So a crawl that needs more than 5 s to kill is still caught only by evidence, which memory that grows so slowly does leave.

### Wrong guesses
- **Random waits keep an innocent crawl from dying with a culprit's container again.** Our simulation let the other cells survive that death, so it seemed that nothing was needed at all. With that mended, innocent crawls
  that waited as long as the culprit returned in step with it, and did nothing for 332 s. Running repeated trials one at a time needs no chance.
- **One at a time is enough.** Each return of the culprit still killed up to three first trials, which joined the line: 63 s in about one run of twenty. A repeated trial now takes all four cells.

## A bug that was found later

### ledger 3: a report that accused one crawl twice was repeated for ever

**How it showed.** Found by reading; no worker is known to send one. The transaction wrote the crawl's keys twice, which etcd refuses, together with the rest of its batch.

**Fix.** Each crawl is taken once. **Test.** `TestACrawlThatIsNamedTwiceGetsOneStrike`. It costs nothing.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
