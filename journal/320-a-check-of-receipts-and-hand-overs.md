# 320. An independent check of patient requests, receipts and hand-overs

We read several late changes for ways to break politeness, fencing or a confirmed stop, and tried the likeliest in simulated time. No real process ran. We found two bugs, and neither loses data.

| change | what we tried | result |
|---|---|---|
| [Patient requests](306-slow-is-not-gone.md) | 27 runs of storms and restarts, with every request patient | no breach |
| [Receipts](318-limits-wait-for-workers.md) | 18,000 limits in 300 storms of the gate's simulation | Each was confirmed within 14 s, and no holder of a grant lacked it then. A gate that does not wait fails this check |
| The same | a starved holder that cannot call the leader | The answer comes after 19.7 s, when its lease has ended. The limit then holds |
| The same | workers that answer late | [2820](bugs/2820-limit-confirmed-before-borrowers-hear.md) |
| Releases that renew no lease | 90 releases, and one small heir | [2821](bugs/2821-hand-overs-overfill-a-worker.md) |

## A wrong guess
We took 2821 for a cost of the faster hand-over. But releases that are 5 ms apart gave the heir 90 crawls without that change, and 21 with it. They were always decided side by side, and only waited longer to be written.

## Only read
We saw no fault in the trust in the inventory after a restart, a part's first pages, the wait for a part's last commit, or the bound on connections to a silent gateway.
`TestOnlyPagesThatCanBeStoredAskForAnEarlyCommit` lost an assertion about waking visits. The code that it tested went with it, and the test's other assertions are unchanged.
