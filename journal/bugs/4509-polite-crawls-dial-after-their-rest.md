# 4509. A polite crawl of a distant site can fall short of its share

Status: open

**Found by** an independent check of the system's limits.

**How it shows.** The crawl connects anew only after each rest.

**Cause.** A visit ends its connection, and the next dials after the rest and not during it.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/limits/4509-reconnecting_costs_polite_crawls_their_share.py` is expected to fail.
