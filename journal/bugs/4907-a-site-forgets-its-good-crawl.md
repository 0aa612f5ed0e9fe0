# 4907. A site can forget its last good crawl, or show one that has been moved out or was of another address

Status: open

**Found by** an independent check of the library.

**Cause.** A site keeps only two results, and does not ask the index.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/library/4907-site_forgets_its_good_crawl.py` is expected to fail.
