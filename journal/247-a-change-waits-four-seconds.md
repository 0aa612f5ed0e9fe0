# 247. A change waits four seconds

## The problem
A change that just misses one object of the ledger's backup waits for that object and for the next. Each progress of the backup began the change's 4 s again, so only the call's 10 s bounded the wait.
At 1.5 s for each call to the store, a simulation answered changes after up to 5.6 s. Reads were already bounded by 4 s.

## The options
| | |
|---|---|
| **4 s for every answer** (chosen) | Reads and changes have one rule, in one place. Nothing is confirmed that was not before |
| 4 s only for calls with a key | A call without a key would keep its late 2xx. But such a call must already reckon with the 503, and there would be two rules |
| 1 s once the store has been slow for 5 s, as row 78 of `lab/promises` asks of a submit | A store that confirms in 2 s would answer every first try with 503. The API promises 4 s |

## What it costs
If one object of the backup takes 2 to 4 s, some changes get a 503 after 4 s that used to get a 2xx after up to 8 s. A repeat with the key waits only for the first try's change, so it is confirmed just as soon as before.
Row 78 can still fail under `store-slow`, since it allows a confirmed submit only 1.5 s.

## Tests that were replaced
`TestAReadWaitsNoMoreThanFourSecondsForAStoreThatMakesSlowProgress` expected a 201 for a change that waited for about 6 s. It now expects the unconfirmed 503, and that a later read confirms the change. Its limit for the read is unchanged.

An independent check found the replacement as strict. The 503 follows from the new limit, the earlier change must still get its 201, and the later one must not be lost.
