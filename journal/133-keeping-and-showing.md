# 133. Keeping errs towards more, and showing towards less

## The problem
One structure said what of a departed crawl is kept and what is shown, and "not known yet" meant "all". So a private run's pictures stayed public.
Five functions each judged whether a capture is good, so `keep_days` deleted an article in favour of a bot filter's page. Neither needs a fault, and neither can be taken back.

## What we chose
**One order of captures**, `index.Worth`: unanswered, refused, missing, diverted, moved, doubtful, cut, whole. Pruning, `only_new` and retries' downloads ask it.
A parked domain looks whole, and a real page may look like a notice. So the order can only forbid pruning: a body goes if a later capture has the same, or if it is a middle edition of a front page ([270](bugs/270-pruning-trusts-a-guess.md)).

**A crawl that leaves is unlisted whole**, in the transaction that moves or deletes it. That raises a doubt, and whoever settles it lists exactly the embeds that each collection needs.
The caller tries for a second, and the leader does the rest. What is kept is decided apart, by the exam of [108](108-deleting-and-pruning-runs.md), which may wait as long as it must.

**Loans** are the needs that no head can name. A run has ended before a later one fetches its failed picture, and an import's revisit may come before its original.
Both work by themselves inside one collection, so they are looked for only when a crawl leaves, and then recorded with the lender's record as a guest.
A lending import's rows get a kind of their own, which only revisits look up. So no list or link can show them by a forgotten filter.

## What we turned down
| option | why not |
|---|---|
| look up each row's crawl when reading | retired crawls lie in the store, and memberships are already transactional |
| no guests at all | a moved run would lose its styles |
| record loans when a crawl ends | every watch would add keys to the ledger, although few runs are ever parted |
| refuse to delete an import that lends | a takedown must not wait for another deletion |
| keep every import while its collection has a revisit | deleting would free nothing |
| narrow an import to the originals that are needed | its files are kept byte for byte, and are never thinned |

## Checked
    FAIRSHARE_SEEDS=400 go test ./internal/faulttest -run ThePublicSeesNothingHidden

Each seed takes 50 random steps among runs, schedules, retries, imports, moves, deletions, blocks, prunings and crashes, on a site that spoils articles and pictures.
After each answer the public lists must have nothing that the model hides, and within ten seconds all that it is owed. At the end nothing may be stored or charged.
It found a leak that no script had, and two faults in the first form of loans: see [205](bugs/205-moves-list-wrong-embeds.md) and [214](bugs/214-pruning-stops.md).
