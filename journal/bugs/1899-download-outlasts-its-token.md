# 1899. A download outlasted its token on a coordinator that was cut off

Status: mended

**Found by** reading the code, when consistency became an argument ([entry 189](../189-the-ledger-is-divided-by-subject.md)).

**Showed as** a download that went on after its token had been deleted, if its coordinator had lost the other coordinators more than 2 s after the download began. Downloads by a link were not affected.

**Cause.** A download checks its token every 2 s, and all its checks shared the request's context. A successful check noted there that the next read needed no barrier. That next read was the next check, which left the same note. So no further check asked for a quorum.

**Fix.** Each check has a `Consistency` of its own.

**Cost.** Each download with a token joins one barrier every 2 s, as each download by a link did already.

**Test.** `TestADownloadEndsWhenItsCoordinatorIsCutOff` in `internal/coordinator/server/httpapi`.
