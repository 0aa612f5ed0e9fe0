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
- That lasts 3 s, or twice as long as the holder lasted. It doubles when the crawl returns and is the only suspect again, and twice if that
  death was worth four points. It stops at 10 minutes, and is stretched at random by up to a half.
- If its holder dies while it sits out, it is cleared and starts at once, unless another crawl there has just earned four points.
  Even then, a death in its first 2 s takes back its last doubling, unless it has very few or many.
- The ledger does not know who borrows. So a page that was out with two borrowers that fell silent is left to the holder.

## Measured
The real ledger on a simulated clock, with workers that restart in 0.2 s, and 30 innocent crawls, half of which take 20 s to save a page.
A *deadly* crawl kills in 50 ms; an *insidious* one saves a page, and kills after 3 s. Median (worst) of 60 runs:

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
  (up to 381 deaths). Now a later return stops the doubling, and deaths that go on take it back.

## What it does not do
- A crawl that needs more than 5 s to kill is never caught. Its neighbours work for that long between restarts.
- Two culprits that both save pages, or need more than 2 s, can clear each other.
- With two culprits, 1 of 900 runs on one to three workers still had an innocent crawl sit out for 98 s, and so failed the test, which allows 60.
- The culprit is never paused, so it costs a restart every 10 to 15 minutes until someone suspends it.
- Whoever kills a crawl's holder 16 times in a row, each within 5 s, or 4 times before it can save a page, has it sit out.
