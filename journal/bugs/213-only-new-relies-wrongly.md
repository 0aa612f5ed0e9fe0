# 213. `only_new` relies on the wrong captures

Status: partly mended
Still wrong: `only_new` forgets failures behind a redirected seed. A signed-in crawl and a plain one of the same collection can share originals.

**Found by** an independent check of collections and schedules.

**Showed as** follows. `only_new` forgets failures behind a redirected seed, and relies on imports. Signed-in and plain crawls share originals.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** `only_new` no longer relies on imports.

**Test.** Its script in `lab/bugs` is expected to fail.
