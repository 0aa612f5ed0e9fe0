# 201. A bad capture counts as good

Status: partly mended
Still wrong: `only_new` does not ask again for a page whose capture is known to be lost, or is a soft 404.

**Found by** an independent check of collections and schedules.

**Showed as** follows. `keep_days` deletes an article's only real capture in favour of a bot filter's page, or of one that is known to be lost. `only_new` never asks again. By reading, so it does for a sign-in page, a soft 404 or a parked domain.

**Cause.** Each place judged captures by a rule of its own.

**Fix.** `index.Worth` is the one order of captures, which pruning, `only_new` and the downloads of retries ask. Pruning also keeps a URL's first version, since no rule can tell a parked domain from a page.

**Cost.** Each URL keeps one more capture.

**Test.** Its script in `lab/bugs` is expected to fail.
