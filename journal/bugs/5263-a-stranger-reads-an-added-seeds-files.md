# 5263. A stranger's page reads the files of an added seed

Status: mended

**Found by** an independent check of the fix of [4308](4308-scripts-load-withheld-captures.md). Format 14 has it too.

**Showed as** a signed-in PDF that an advertisement's saved page could load. Its site had been added to the running crawl as a seed.

**Cause.** A booth took only the crawl's first seeds for places where it was signed in.

**Fix.** The origins in `session_also_at` count too. No secret goes to any other added seed.

**Cost.** None.

**Test.** `TestAStrangersWithheldPageGetsNoFileOfAnAddedSeed` in `coordinator/public`.
