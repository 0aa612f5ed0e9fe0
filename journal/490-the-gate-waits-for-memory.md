# 490. The gate waits for memory

In `domain-deadline` the gate's one goroutine took 56% of a core at 11,000 pages a second. Its profile is flat, and most of
its time goes to the first read of each line of a host's memory. So the gate now reads a host's lines together, before it needs them.
