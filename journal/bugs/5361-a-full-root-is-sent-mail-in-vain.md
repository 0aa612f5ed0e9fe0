# 5361. A root that is full is sent mail in vain, and the crawl blames the store

Status: mended

**Found by** the same run as [5360](5360-mail-fills-the-store.md).

**Showed as** a crawl of 66 parts that fell from 28,000 pages a second to between 8,000 and 21,000. Its standing said `store`. The root's worker spent a third of its 1.5 cores on reading reports.

**Cause.** The root had 64 MiB for mail, which stays there for some seconds. Whenever a little was free, every part sent up to 4 MiB, and the root dropped nearly all of it. The parts stopped at 24 MiB each.

**Fix.** [The room follows the worker's memory, and each answer says how much may come](../487-the-mail-of-a-giant.md). A part that can take no mail is sent none. One that waits has the limit `parts`.

**Cost.** A root may keep mail in 18% of its worker's memory, and at most 512 MiB. As before, the worker does not count that.

**Test.** `TestNoMailIsSentInVainWhileTheRootFills` and `TestAPartWhoseMailIsNotTakenBlamesTheOtherPartsAndNotTheStore`.
