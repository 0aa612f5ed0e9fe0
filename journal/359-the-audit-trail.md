# 359. The audit trail

## The problem
Nobody could learn who had deleted or published something. Each confirmed change needs exactly one row, and no later call may be able to forget it.

## Where the row is written
| option | why not |
|---|---|
| The router logs each call after its answer | A crash between the change and the log loses the row, and a repeat adds a second. |
| The router writes a row in a transaction of its own | That is a further round of raft for each start, and the row can exist without its change. |
| **`decideFor` adds the row to the change's own transaction** | Chosen. Every change of a user passes there already, to have its token checked. |

Only the last was built.

A decision gets a row if it writes something and has not found its idempotency key used. So refusals and repeats need no code in any handler.

Some calls take several transactions. A cancel takes two, and so does the deletion of an import. The row gets its id at the first, and any later one can only write the same row again. Readers take each id once. That also covers a leader that dies between storing rows and dropping them.

The first transaction is not always the change. Seeds are stored before their crawl is refused, and an upload can break. Those steps say `Call.Prepare`. The default is the safe one: a new call that forgets to say so gets its row early, and never loses it.

A row cannot know the status that its client got, so it has the status of success.

## What a row says
Method and path do not tell publishing from a change of title, and a body may have secrets. A list of secret fields would miss the next one. So a row has only the names of a patch's fields, and the values of fields that are enumerations.

## In the store
The catalog's tree was considered. It has copies and checks already, but rows never change or go, so its merging and its garbage would be work for nothing.

A batch has rows of one tenant and one hour, and its name has its range of times. Names count down, since a store lists only upwards and users want the newest first. A tenant's list needs a folder for the tenant, and the operator's list needs one for all. Storing the batch in both gives each list its folder, and gives the batch a second copy.

With rows moving hourly, 400 busy tenants cost 19,200 uploads a day.

The ledger does not name the batches, so an object that is removed from the store is not missed. That is the price of keeping nothing in the ledger.

## Checks
In the two runs of `lab run accounts` with faults ([358](358-usage-by-month.md)), the trails had 464 and 451 rows, and the judge found none missing or doubled. In those runs 1,818 and 2,721 tries got no answer or a 503.

One guess was wrong: that one id for each call is enough. Two tries of one cancel are two calls, and each can make one of its two steps. So only the step that begins a cancel has the row, and only the step that deletes an import.
