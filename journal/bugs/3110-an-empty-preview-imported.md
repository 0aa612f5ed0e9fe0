# 3110. A preview without a value imported the table

Status: mended

**Found by** an independent check of sites.

**Showed as** a real import, with removals, after `PUT /v1/collections/NAME/sites?preview=`.

**Cause.** A parameter without a value gets its default. The defaults of `preview` and `others` are to import and to remove.

**Fix.** A `PUT` with a parameter that has no value gets 422. Other methods are as they were, since existing programs may send empty filters.

**Cost.** None.

**Test.** `TestATableChangesOnlyWhatDiffers`, in `internal/coordinator/server`.
