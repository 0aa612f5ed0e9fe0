# 203. Deleting a run takes what later scripts need

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** follows. Deleting a run destroys what a later run's scripts need: 11 of 13 files.

**Cause.** What a render borrowed was not recorded whole.

**Fix.** The renderer notes the embeds of what it borrows.

**Test.** The scripts that showed it pass. It has no Go test yet.
