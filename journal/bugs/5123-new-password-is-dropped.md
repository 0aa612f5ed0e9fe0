# 5123. A repeat with a new password is dropped

Status: mended

**Found by** an independent check of the clients.

**Showed as** a repeat that returned the paused import, with its old 401.

**Cause.** A repeat replaced a paused import only if that had never read its list.

**Fix.** It also replaces one that its server has failed, or whose password cannot be decrypted, and passes over that one's files. The status says so.

**Cost.** Such a repeat makes a second import, even if the password is the same.

**Test.** `TestARepeatTakesThePlaceOfAnImportThatItsServerHasRefused` in `internal/faulttest`.
