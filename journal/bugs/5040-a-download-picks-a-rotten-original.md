# 5040. An import's download with originals can pick a rotten copy

Status: open

**Found by** the work on [5143](5143-a-deletion-trusts-a-damaged-copy.md).

**Showed as** a download that failed, although the sound original was kept.

**Cause.** The lookup of an original can return a copy that is damaged.

**Fix.** None has been tried yet.

**Cost.** None.

**Test.** None yet.
