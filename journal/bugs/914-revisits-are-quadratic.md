# 914. Each imported revisit reads all others of its URL

Status: open
Still wrong: If a page has thousands of imported revisits, a block of some of its dates makes its public lists answer 503, and slows its collection's front page.

**Found by** an independent check of collections.

**Showed as** 503 for the dates and `/cdx` of a page with 3,649 imported revisits, and 17 s for its collection's front page, once a later version was blocked. 059d430 answers them.

**Cause.** The search for an original walks from the revisit's date through the URL's rows. Since the fix for 208, public lists search once for each revisit.

**Fix.** [A patch](../experiments/914-directories-of-originals.patch) has each request keep a directory of a URL's possible originals. With an earlier form of it, `/cdx` took 0.3 s and the front page 2.2 s. It has not been through the long tests or the race detector. Remembering answers by digest would leave revisits slow whose digests differ.

**Test.** `lab/bugs/scripts/clients/914-revisits_are_quadratic.py` is expected to fail.
