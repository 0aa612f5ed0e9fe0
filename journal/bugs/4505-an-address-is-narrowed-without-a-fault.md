# 4505. Crawls at a crowded address can fall to one connection without any fault

Status: open

**Found by** an independent check of the system's limits.

**How it shows.** Cached front pages or slower neighbours at the address cause that. In one test the crawls made 0.7 requests a second in place of 28.

**Cause.** The gate guesses an address's health by comparing the times of different sites and pages.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/limits/4505-cached_front_pages_choke_an_address.py`, `lab/bugs/scripts/limits/4505-one_tenant_stays_narrowed.py`, `lab/bugs/scripts/limits/4505-slower_neighbours_choke_an_address.py` are expected to fail.
