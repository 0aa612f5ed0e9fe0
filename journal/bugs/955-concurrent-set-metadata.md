# 955. Commands that set metadata at once undo each other

Status: mended

**Found by** an independent check of the clients.

**Showed as** 5 of 10 changes kept, although each command succeeded.

**Cause.** The command read the metadata, and replaced it as a whole.

**Fix.** That of [912](912-forms-change-the-untouched.md) covers it: the command sends what it read as `metadata_was`, and begins again on 409.

**Test.** `TestCommandsThatSetMetadataTogetherLoseNone` in `internal/cli`.
