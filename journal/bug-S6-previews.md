# S6: exclusion previews took a worker's CPU from other tenants

A tenant asked for previews of a slow pattern, and another tenant's crawl kept 13% of its speed. The worker matched outside the division of its CPU.

This had been mended with [the bounds on patterns](33-no-tenant-can-hurt-another.md): a preview takes turns like a crawl. The neighbour now keeps 97%. It lacked a test.

**Test:** `TestPreviewWaitsForItsTurnAtTheCPU`. **Cost:** none.
