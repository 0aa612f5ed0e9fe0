# 130. Deleting something that does not exist succeeds during a restart

Status: mended

**Found by** an independent check of the clients.

**Showed as** `fairshare token delete Ada`, which printed success while the token went on working.

**Cause.** The clients took any 404 after a failed try for their own deletion.

**Fix.** The repeat of a DELETE gets the first one's status, by its key, and the clients guess no more.

**Test.** `TestARepeatedDeletionGetsTheAnswerOfTheFirst` in `internal/coordinator/server`.
