# 4904. A listed change can get no `page.changed`

Status: open

**Found by** an independent check of the library.

**How it shows.** This happens if a longer crawl was running beside the crawl that found it, or while `search` is off.

**Cause.** A crawl's changes are counted once, when only the ended crawls are known.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/library/4904-listed_change_gets_no_webhook.py`, `lab/bugs/scripts/commands/4904-overlapping_crawl_hides_event.py` are expected to fail.
