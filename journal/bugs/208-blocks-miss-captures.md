# 208. Blocks miss captures

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** follows. Blocks miss other spellings and imported revisits. The dashboard accepts blocks that can match nothing.

**Cause.** A block covered one spelling, and no imported revisit.

**Fix.** Blocks cover more spellings and imported revisits, and resolve the archive's own links.

**Test.** The scripts that showed it pass. It has no Go test yet.

Blocks of the archive's own links are untested.
