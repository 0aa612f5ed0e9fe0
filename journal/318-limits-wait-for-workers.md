# 318. Limits wait for workers

This file continues [286](286-a-jury-of-workers.md), and mends [bug 2800](bugs/2800-limit-confirmed-during-a-ride.md).

## The problem
An operator set a host's limit, and got the answer at once. The worker that used the host was cut off, rode out a restart of the coordinators, and ignored the limit for 10.6 s. Before the jury, its permit would have run out within 2 s.

## The options
| option | result |
|---|---|
| Ask the jury whether anybody rides, and answer if not | Not built. A worker can miss the limit first and begin its ride afterwards, which is what happened |
| Always wait 2 s, and then for the jury | Not built. Each limit would take 2 s in a healthy cluster |
| **For a tenant, ask its crawls' holders,** as a `PATCH` of one crawl does | Chosen. A tenant's limits are part of each assignment's version, so the same code serves |
| The same for a host | It cannot work. A host's limit travels in the gate's orders, and not in assignments |
| **For a host, the gate waits for receipts** | Chosen |

## The design
The gate marks each grant of the host, and asks the worker to call again after the order. That call is the receipt. The leader answers once each marked grant has a receipt or has ended.
A worker that is cut off keeps its grant until its lease ends, and the ledger asks the jury before it ends a lease. So this wait needs no clock of its own.
A new gate first waits to hear all workers, and marks the grants that it inherits. Hosts where crawls take turns need no receipt, since each turn needs the gate.

Raising or deleting a limit waits too. A deleted limit may uncover a stricter wildcard, and one rule is simpler than two.

## What it costs
In simulated time, nine answers in a healthy cluster took 64 to 129 ms without the wait. With it, 40 limits of a host took 53 to 173 ms. 40 limits of a tenant took 72 to 533 ms, probably since the holder must tell its borrowers, as for a `PATCH`. All include the wait for the store. We did not time real processes, or a tenant with thousands of running crawls, whose holders get one call for each.

## How it is checked
`internal/faulttest/limits_confirmed_test.go` sets the limit of a host, of a wildcard and of a tenant. With the planted bug `unawaited-limit`, a host gets 37 to 42 requests in the 6 s after the answer, where the test allows 5.
That build fails 9 of 9 runs with a ride under way, and 6 of 9 with a ride that begins later. The other three are the tenant's, whose change probably reaches the holder on a call that was open before the cut.
