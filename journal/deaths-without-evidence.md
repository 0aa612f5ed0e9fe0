# A crawl that gets its workers killed, and leaves no evidence

[Cells](poison-and-cells.md) need a dead worker's own evidence. An independent check had a site send `SIGKILL` to its crawl's
holder whenever one page was asked for, which is also how a fast OOM kill looks. On three workers that was 22 deaths in 40 s, with
no end to come. Three of six innocent crawls moved along with it, and saved 7 to 23% of what the others did.

The difficulty is that our own fault runs look much the same: they kill a crawl's holder again and again, and that crawl is innocent.
So whatever follows must be cheap when it is wrong, and cannot be a pause.

## Options
Only the last was built.
- **Scatter a dead worker's crawls.** It does nothing on one worker, and the culprit still kills whoever takes it.
- **A cell.** A worker has four, of four slots each, and after a few deaths on a small cluster every crawl is equally suspect.
- **Quarantine**: the crawl has a holder, but does nothing for a while. If the deaths stop until it returns, the next one is longer.

## The rule
It is `internal/ledger/quarantine.go`, and a small record in the head of a crawl that has lost a holder within the last minute.
- A lost holder is one point, or four if it died within 2 s and no page was saved. Every 5 s under one holder halves the points.
- From 16 points a crawl is a suspect. Of one worker's suspects only the worst sits out; of several that are alike, half.
  The worst has the longest *streak* of four-point losses, or else most points. A holder that lasts 2 s ends a streak.
- That lasts 3 s, or twice as long as the holder lasted. It doubles when the crawl returns alone and is the worst suspect again, and twice
  if that death was worth four points. It stops at 10 minutes, and is stretched at random by up to a half.
  It is then put off until no other quarantine of that worker ends within 3 s of it.
- If its holder dies while it sits out, it is cleared and starts at once, unless another crawl there has just earned four points.
- The ledger does not know who borrows. So a page that was out with two borrowers that fell silent is left to the holder.

## Measured
The real ledger on a simulated clock, with workers that restart in 0.2 s, and 30 innocent crawls, half of which take 20 s to save a page.
A *deadly* crawl kills in 50 ms; an *insidious* one saves a page, and kills after 3 s. Median (worst) of 60 runs,
under the first rule, which had no streak and no spacing ([what changed](#several-culprits)):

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

## Wrong guesses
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

## Several culprits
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

## What it does not do
- A crawl that needs more than 5 s to kill is never caught. Its neighbours work for that long between restarts.
  This was looked at again, and stays. The ledger sees exactly the same when someone kills an innocent crawl's holder every 6 s. Only sending
  the crawl out would tell them apart, and `TestKillsFromOutsideQuarantineNobody` forbids that. A longer half-life would only move the line.
- A culprit that saves pages, or needs more than 2 s, clears any other culprit that sits out on its worker. With two, the deaths may then not end.
- The culprit is never paused, so it costs a restart every 10 to 15 minutes until someone suspends it.
- Whoever kills a crawl's holder 16 times in a row, each within 5 s, or 4 times before it can save a page, has it sit out.
