# 136. Tests that fail by chance

`TestALargeFilterIsRefusedBeforeItIsCompiled` failed CI after four whole runs had passed it. Alone, under the race detector, it failed 34 times of 300.

**Cause.** It bounds the bytes that a call allocates. The detector drops a random quarter of what is put into a `sync.Pool`, and package `regexp` keeps 32 KiB there for each match. The pattern takes about 90 matches.

**Fix.** Every test now counts allocated bytes through `growth.Meter`, which counts none under the detector. The bounds are unchanged, and CI checks them in the usual build. A wider bound for this one test would have left the same chance in a dozen others.
