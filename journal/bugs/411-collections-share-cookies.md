# 411. In some browsers, one collection's pages can set cookies for all

Status: open
Still wrong: In a browser without credentialless frames, one collection's archived pages can set cookies for all collections.

**Found by** the browser test of public replay.

**Showed as** a cookie read in another collection.

**Cause.** Collections are names under one domain.

**Fix.** Not attempted.

**Cost.** None.

**Test.** None.
