# tests 4: a burst of callers was taken for a flood of strangers

**How it showed.** After [S1](bug-S1-strangers-connections.md), `TestContractOfBounds/each rate` failed in most runs. Thousands of its 7,000 callers, who all had a token, had their connections closed, where the API promises a turn or a 429.

**The cause.** A connection is a stranger's until its first call has been authenticated. Strangers had an eighth of the process's files, 2,500 there, which is fewer than the 4,096 calls that one tenant may have waiting.

**The fix.** The API's lobby for strangers may take three times as many, as far as the lobby for known callers has room. The two together use no more files than before.

**Which test shows it.** `TestABurstOfCallersIsNotTakenForAFlood`. The clause `each rate` also floods until the first refusal now, for up to a minute, since a slow machine could not fill the queue in 15 s.

**The cost.** Strangers can keep up to 12,288 connections at the API's port, and so three times the memory. A burst beyond that still loses its oldest connections.
