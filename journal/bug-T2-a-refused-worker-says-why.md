# T2: a refused worker logged the wrong reason

**How it showed.** At f72ae09 `TestContractOfFormats` failed in one run of four. Two coordinators refused a worker's key, and its log said only that the third did not answer.

**The cause.** The worker tried the coordinators in turn, and every 10 s it logged whichever error had come last.

**The fix** came with the new layout. Each reason now has a reminder of its own (`complaints` in `internal/worker/session/client.go`), both while the worker
asks who the cluster is and while it asks for a lease. So one reason cannot hide another.

**Which test shows it.** `TestCoordinatorThatIsDownDoesNotHideARefusal`, and `TestContractOfFormats` from outside.

**The cost** is one more line in the log every 10 s, while both reasons hold.
