# 4506. A pause of 15 s, at a site or at our workers, slows the crawls at its address for a minute

Status: open

**Found by** an independent check of the system's limits.

**Cause.** The gate takes each slow answer of the pause for a new sign of overload.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/limits/4506-a_passing_delay_chokes_an_address.py`, `lab/bugs/scripts/limits/4506-paused_workers_choke_an_address.py` are expected to fail.
