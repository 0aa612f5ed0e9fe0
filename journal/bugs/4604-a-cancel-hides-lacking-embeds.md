# 4604. The cancel of a divided crawl can hide that its pages lack embeds

Status: open

**Found by** an independent check of divided crawls.

**How it shows.** In one test over 200 were missing without a warning.

**Cause.** Mail that is on its way between parts counts in no part's unfinished work.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/giants/4604-cancel_hides_lacking_embeds.py` is expected to fail.
