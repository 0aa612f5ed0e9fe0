# 370. Where the time goes

## What only more machines can answer
One machine carries a tenth of the design target's pages, and at most 13,000 a second for one crawl.

- Where does the time go when `real-target` runs at full size, and does its audit pass with a lost rack? Since [the last attempt](114-the-design-target-again.md), uploads avoid a starved disk, a start is one write, and hosts at a shared address keep their grants. That attempt's 54 machines were 80% busy, so this one needs about 540 cores.
- Does one crawl of 20 million seeds save 25,000 pages a second on Ceph (`domain-deadline`)? If not, what limits it? That needs about 350 cores.

Four machines of two cores try the scripts first.
