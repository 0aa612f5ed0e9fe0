# The design target, again

The design target had never had a clean audit. This is the next attempt, first on one machine and then on many.

## What one machine showed
`thousand` on a Ceph of one disk and one gateway, all on 32 cores, **collapsed within 30 s and saved nothing from then on**. On a folder in memory the same code carried it.

## What only more machines can answer
- Does the collapse remain on 32 cores that do nothing else? One such machine answers that.
- One machine carries 5,500 pages a second with 1,000 workers. Does `real-target` hold 50,000, with the store's garbage flat, starts within 250 ms at p99, every share at 90%, and 2,500 orphans saving again within 5 s?
  At 500 pages for a CPU-second, with sites and tunnels beside them, that needs about 40 machines of eight cores.
- The first such run left two questions. Does the mended collector keep the garbage flat, with its default settings? And are the missed shares and starts ours, or those of machines that were 86% busy? That takes a quarter more machines.
