# 953. The dashboard blames a colleague for the user's own change

Status: mended

**Found by** an independent check of the clients.

**Showed as** "someone else has changed its metadata meanwhile, so nothing was saved", on saving again after an outage of the store.

**Cause.** An unconfirmed change was shown as a failure, and the second *Save* took a new key for the old `metadata_was`.

**Fix.** A change that is in force closes its dialog, and a banner says that it is not yet safe. One that got no answer keeps its key while the dialog is open.

**Test.** `TestTheUsersOwnChangeIsNeverBlamedOnAColleague` in `internal/coordinator/dashboard`.
