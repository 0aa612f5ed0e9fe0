# 435. An edition has a roll of its crawls

## The problem
[432](432-editions-of-a-collection.md) guessed that crawls join a collection in the order of their ends. They do not (bug 5204). With eight clients, 51 of 432 editions gained one or two crawls after they had been named.

## Options
These were weighed by reading. Only the last was built.

| option | why not |
|---|---|
| Leave out the last few seconds | A link would lack the crawl that its user has just seen end. |
| Number the members as they join | All ends of a collection would contend for one key. And an end can be hidden for a while after the ledger has it. |
| List the newest crawls in the name | It fails for a crawl that is later than the list is long, however few such crawls there are. |
| **Sums of powers of the crawls' ids** | Chosen. Nothing is stored, and lateness does not matter. |

The name has 33 sums, modulo a prime. The same sums over today's crawls differ by those of the newcomers, which Newton's identities then identify. The digest still decides, so a mistake gives 409 and never another file.

None of 416 editions was then refused. A crawl that is moved in no longer ends a link either.

## What remains
More than 32 newcomers with an earlier end cannot be told. That may happen to a link that is made while a hundred crawls are being cancelled.
