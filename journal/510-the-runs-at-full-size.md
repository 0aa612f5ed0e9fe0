# 510. The runs at full size

## What only more machines can answer
One machine carries a tenth of the design target, and gives every crawl its share there. [The last runs at full size](370-where-the-time-goes.md) did not.

- Do the orphans of a lost rack save again within 30 s, now that 4501 to 4504 are mended? Does format 15, whose answers wait for more, still carry 1,000 workers? What does the leader spend its cores on?
- Are 4505 to 4511 all that cost crawls their shares? `real-target` needs about 600 cores for that, before and after their fixes.
- Does one crawl of 20 million seeds go on without a stall on Ceph, and how fast? `domain-deadline` needs about 400 cores.
