# 3066. A token passes for the operator in `fairshare audit`

Status: mended

**Found by** an independent check, before the audit trail was released.

**Shows as** a line that says `operator`, for a change that was made with a tenant's token of that name. Two tokens with one name cannot be told apart either.

**Cause.** Only `token_id` tells such tokens apart, and the command's table left that field out.

**Fix.** The table has a column `TOKEN`. The dashboard shows the id while the pointer rests on the name.

**Test.** The guide *Run the service*, in `internal/coordinator/dashboard/guides_test.go`, must show an id in that column.
