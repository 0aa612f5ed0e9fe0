# Three cuts in a row

## The problem
[On separate VMs](checked-again.md), three network cuts of 8 s, with 5 s between them, stopped almost all saving for 45 s. Each of the three
racks had a coordinator, four workers and a Ceph host. We suspected our own connections, waiting on TCP's back-off, and the disk guard.

## What the logs show
Rack B lost power for 3.6 s. Six seconds after it was back, rack A was cut off, then A again, and then C.

- **The ledger and the leader were well.** B led 0.5 s after the first cut and went on leading through all three. Cut-off workers lost their
  leases within 4.6 s, and had new ones within 0.7 s of each healing. No member gave up its identity.
- **The store did not answer.** Rack B's workers, which were never cut off and had a gateway on their own machine, got no call through for
  about 20 s. Reads that began afresh 9 s after the last healing waited too, and 41 crawls all over the cluster then resumed within one second.

Ceph needs two of its three hosts, and a host counts only some seconds after it is back. A connection that was silent for 8 s also
stays so until TCP's next try, at about 12.6 s. So the next fault probably came before the last was over.

## Does our client make it worse?
Three hosts of `scripts/ceph.sh host` ran on loopback. Twelve of our clients each wrote once a second. Beside them a plain client wrote
to every gateway four times a second, on a new connection each time, and gave up after a second. Hosts were frozen with SIGSTOP, in the order A, A, C.

| seconds in which no write succeeded | plain client | ours |
|---|---|---|
| freezes of 8 s, 5.5 s apart | 5, 6, 5 | 5, 6, 6 |
| freezes of 12.6 s, 0.9 s apart; two runs | 5, 5; 5, 7 | 4, 6; 4, 7 |
| the same, 6 s after B was restarted | 6, 12, 5, 5 | 5, 12, 5, 6 |

Ours is back within a second of the plain one, and in the last row both got almost nothing for 18 s. A freeze is kinder than a cut, since
the kernel still answers, and we did not reproduce all of the 45 s. Ceph's own logs of that run were not kept.

## Decision
Nothing was changed. The stall was the store's, and no page was lost in it. Saving is only as available as the store.
