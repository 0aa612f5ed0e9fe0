# 205. Moves and deletions list the wrong embeds

Status: partly mended
Still wrong: A page can lose its picture when a later run moves, and an import its page when another import is deleted.

**Found by** an independent check of collections and schedules.

**Showed as** follows. Unneeded embeds of a private run stay public. A page loses its picture when a later run moves, and an import its page when another is deleted.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** A crawl that leaves a collection is unlisted whole, and exactly what others need is listed again.

**Test.** Its script in `lab/bugs` is expected to fail.

Ranges of embeds that format 8 has widened stay wide, and the mending of its listings at the upgrade is untested.
