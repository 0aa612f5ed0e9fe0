# 3130. A divided crawl waits for its sealing

Status: mended

**Found by** [a run on 53 machines](../370-where-the-time-goes.md#one-crawl-of-20-million-seeds).

**Showed as** a crawl of 64 parts that stood still for 145 s soon after its start, and then saved about 11,000 pages a second while half of the workers' cores were idle. Its standing said `store`, although the store was well.

**Cause, fix, cost and test** are those of [4512](4512-a-divided-crawl-stands-still.md), which repeated it on three cores.
