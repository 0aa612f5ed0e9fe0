# 3114. One tenant's sites can take 1.4 GiB of a coordinator

Status: open
Still wrong: A tenant's 100,000 sites take 0.9 GiB, and 1.4 GiB if all are due each minute. Other tenants' crawls then start later.

**Found by** an independent check of sites, on real processes with three cores.

**Showed as** those figures, in one run. Another tenant's starts took 0.11 s at the median and 0.9 s at worst, against 0.011 s and 0.022 s in an idle cluster. With other programs on the same cores they took 0.39 s and 3.9 s. Several such tenants were not tried.

**Cause.** A site counts as about 1 KiB towards its tenant's 128 MiB, but the coordinator grows by about 9 KiB for each. Nothing bounds the sites of all tenants together. Adding to the queue of due schedules (`sortedSet.add`) took 22% of the CPU.

**Fix.** None yet. Charge a site what it takes, or keep sites smaller in memory.

**Test.** None. The figures are those of a whole process with 100,000 sites. [`345-many-sites.py`](../experiments/345-many-sites.py) imports many sites into a running cluster.
