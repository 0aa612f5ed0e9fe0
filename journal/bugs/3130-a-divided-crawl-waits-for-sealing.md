# 3130. A divided crawl waits for its sealing

Status: open

**Found by** [a run on 53 machines](../370-where-the-time-goes.md#one-crawl-of-20-million-seeds).

**Showed as** a crawl of 64 parts that stood still for 145 s soon after its start, and then saved about 11,000 pages a second while half of the workers' cores were idle. Its standing said `store`, although the store was well.

**Cause.** Many holders and borrowers commit small spans, and the root adopts none beyond 50,000 that are unsealed. A sealer reads each span by itself, and on an uneven store only one at a time. The first two files are sealed alone. Meanwhile the parts repeat their mail.

**Fix.** None. [Hurrying the sealers](../experiments/370-hurried-sealing.patch) halved the stall, but did not raise the rate.

**Test.** None. `domain-deadline` shows it on separate machines.
