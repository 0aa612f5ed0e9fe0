# 150. A coordinator on a slow copy of the store is never outvoted

Status: mended

**Found by** following up [a lead](../135-leads-on-format-9.md) of an independent check.

**Showed as** 26 confirmed seed lists in 40 s, none of which the cluster's store had. The copy took half a second for each request.

**Cause.** Each comparison of the stores was given up after 1.5 s and begun afresh, and a coordinator that could not tell confirmed uploads.

**Fix.** A comparison goes on until it has a verdict. Until most coordinators are known to share its store, nothing that a coordinator stores counts, and it gives workers no mark. It still answers calls, since it cannot tell a slow store from one that is away.

The first fix held back only users' uploads. An independent check then lost saved pages, through a worker on the same copy.

**Cost.** A coordinator that has just started, and reaches too few of the others' port for nodes, answers uploads with 503 after 30 s, and does no upkeep if it leads. The same holds while the others cannot store a mark, so if it alone reaches the store, no count rises and no change is confirmed until one of them does. An older mark would not do, since a copy has that too. In an epoch that `ledger override` has begun there may be no majority to ask, so its coordinators rely on their stores until they are outvoted.

**Test.** `TestACoordinatorOnACopyConfirmsNoUploadAndIsOutvotedHoweverSlowTheStore` in `internal/coordinator`.
