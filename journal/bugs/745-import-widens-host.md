# 745. An import in parts widens its host for other crawls

Status: mended

**Found by** an independent check of the fix of 715.

**Showed as** beside one part of `import --parts 8`, eight default crawls took seven pages a second from its host, not one.

**Cause.** Each part asked the gate for the connections of all parts, though it can use one. The gate lent the others to anybody.

**Fix.** A part's table is pooled (`pool.go` in `internal/gate`): it asks for one connection for each of its tenant's parts that wants or uses the host, up to the import's number. With just one connection for each part, the parts would have had to take turns.

**Cost.** A field in `GateTable`. Parts of two imports of one tenant at one host count together.

**Test.** `TestAPoolHasAConnectionForEachPartThatIsAtWork` in `internal/gate`.
