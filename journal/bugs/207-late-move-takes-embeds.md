# 207. A pause during a move loses pictures

Status: partly mended
Still wrong: A pause during a move may leave articles without their pictures. It is a race, and its fix is not yet shown to hold.

**Found by** an independent check of collections and schedules.

**Showed as** follows. A pause during a move leaves articles without pictures. It is a race, so one pass proves little.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** A crawl that leaves a collection is unlisted whole, and exactly what others need is listed again. The first form of that forgot a crawl that had left before any reader had noted a need, and 32 of 160 articles lost their picture even without a pause. Its record now stays while a reader may come to need it. The script has since passed once, of the ten times that it must.

**Test.** Its script in `lab/bugs` is expected to fail.
