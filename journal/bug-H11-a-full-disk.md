# H11: a coordinator exited when its disk was full

**How it showed.** The process ended at the first write that failed, and at each start until there was room. Somebody then had to start it.

**Cause.** etcd ends the process when it cannot write. It keeps its locks at that point, so it cannot be stopped and started within the process either.

**Fix.** If the reason is a full disk, the coordinator executes its own program again (`member/full.go`), which is as safe as a crash. A start needs no room any more.
The member then waits, says why in its log and its status, and joins or convenes once there is room. `fairshare` commands that embed a coordinator in their own process still end.

**Test.** `TestACoordinatorOutlastsAFullDisk`, alone and as the leader of three.

**Cost.** Its open connections break, as in a restart. It joins only when 128 MB are free, which etcd sets aside for its log.
