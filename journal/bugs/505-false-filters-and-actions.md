# 505. A title is taken for a bot filter, and votes for actions

Status: open
Still wrong: A page titled like a bot filter's loses its links, and records at addresses like `?vote=12` are taken for actions. Both warn.

**Found by** an independent check of ordinary sites.

**Showed as** an exhibition named "Are you human?" and a parliament's `?vote=12` not being crawled.

**Cause.** `MayBeChallenge` takes a phrase and any script for a test. `vote` beside an id is always an action.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
