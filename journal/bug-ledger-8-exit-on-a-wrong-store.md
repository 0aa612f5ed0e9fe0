# ledger 8: a running coordinator exited while a wrong store answered

**How it showed.** The gateways led to another cluster's store for a while, two coordinators restarted, and the third exited when they convened. A coordinator also refused to start if one gateway of two was wrong.

**Cause.** The check for a mistyped `--store` ran at each convening, and failed for any wrong gateway.

**Fix.** It runs only when the process starts, and passes if some gateway has the cluster's claim. Calls avoid the others anyway, since L3.

**Tests.** `TestAWrongStoreIsOnlyAnOutageToAMemberThatHasServed` and `TestOneWrongGatewayDoesNotKeepACoordinatorFromStarting`.

**Cost.** One more listing at a start.
