# P5: a cancelled crawl fetched for 2.3 s, and a body had to arrive within 5 s

**The cancel.** A holder that was cut off went on until its lease was about to end, 2.85 s after its last renewal. The promise of 2 s held only when counted from the answer, which was held back.
Now a holder begins no request once its last answered renewal is 1.85 s old, and its borrowers stop with it (`Permit.MayBegin`). Each renewal names the assignments that have changed,
so that is within 2 s of any change. Open requests go on until the lease ends, as before.

**The body.** Huma's default of 5 s overrode our minute. A body now gets a minute, and a second for every 8 KiB. The client allows as much.

**Tests:** `TestRequestsStopWithinTwoSecondsOfTheCallToCancel` and `TestLargestBodyMayComeOverASlowLine`.

**Cost:** when the ledger stalls, as in a slow election, crawls stop beginning requests one second sooner.

Checked independently by undoing the stop before a lease's end, which the test noticed, and with a slow body at a real coordinator.
