# 142. A restart is no move

## The problem
A coordinator that starts must find another's fresh mark in its store, or it may be on a copy ([150](bugs/150-copy-on-slow-store.md)). If the others are cut from the store, they make none, and a cluster that worked stands still after one restart ([175](bugs/175-restart-of-the-only-way-to-the-store.md)).

## Options
The last two were built.

| rely on the store if | why not |
|---|---|
| it has an older mark | so has a copy |
| the others have the same `--store` | a path or `localhost` leads elsewhere on each machine, and gateways may rightly differ |
| its own `--store` is unchanged | so is that of the one that was forgotten in a move |
| it has the last confirmed revision | so has a copy that was made while nothing could be confirmed, and `--ledger-store` says nothing of the pages' store |
| both coordinators' `--store` are as at their last comparison, and it has that revision | an independent check stopped all, moved the store under its name, and lost an upload through a machine that still reached the old one |
| the same, and the other has not restarted since | |

That is wrong only if, in a running cluster, an unchanged name has come to lead to an up-to-date copy while the others are cut off, and only until one of them stores a mark. A coordinator that had not restarted would not notice that at all.

## A wrong guess
The first version took any object at or after that revision for proof. Its test failed, because the coordinator's own recorder had just stored a snapshot in the copy. So the revision must be the very one.

## Result
With two of three coordinators cut from the store and the third restarted, `saved` rose from 156 to 379 in 45 s, and a block got 201. Before, it stood still, and the block got 503.

## Why it is undone
It traded a stall for a way to lose a confirmed upload, however narrow. The code is in [a patch](experiments/175-pairings.patch).
