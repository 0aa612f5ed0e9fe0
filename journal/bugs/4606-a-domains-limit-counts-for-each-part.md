# 4606. A divided crawl can pass a domain's limit

Status: open

**Found by** an independent check of divided crawls.

**How it shows.** In one test it saved 150 pages under a limit of 50.

**Cause.** One domain of the limit can lie in several parts.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/giants/4606-domain_limit_counts_for_each_part.py` is expected to fail.
