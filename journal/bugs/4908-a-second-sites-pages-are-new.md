# 4908. The first crawl of a collection's second site lists all its pages as `added`

Status: open

**Found by** an independent check of the dashboard.

**Cause.** A collection has one starting point for all its sites.

**Fix.** None has been tried yet.

**Test.** None yet.
