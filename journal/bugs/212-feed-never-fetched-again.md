# 212. A watched feed is never fetched again

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** follows. After one maintenance page, a watched feed is never fetched again.

**Cause.** A maintenance page at its URL passed for a good capture of a page.

**Fix.** `index.Worth` is the one order of captures, which pruning, `only_new` and the downloads of retries ask.

**Test.** The scripts that showed it pass. It has no Go test yet.
