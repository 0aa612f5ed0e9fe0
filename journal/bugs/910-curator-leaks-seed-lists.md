# 910. A curator uses up seed lists

Status: mended

**Found by** an independent check of the clients.

**Showed as** follows. A curator's commands use up the tenant's seed lists.

**Cause.** `fairshare crawl` deletes the list that it has uploaded, and only an admin was allowed to.

**Fix.** A list's record names who uploaded it, and a curator may delete those under its own name. The command also deletes its list after Ctrl-C.

**Cost.** It is the one `DELETE` that needs no admin, so the test of roles names it.

**Test.** `TestACuratorDeletesOnlyItsOwnSeedLists` in `internal/coordinator/server`.
