# 804. A page is saved as a script's fragment, or a script's data as a page

Status: open
Still wrong: If one URL answers visitors and scripts differently, only one of the answers is saved.

**Found by** an independent check of the known issues.

**Showed as** a fragment in place of a page, and a page in place of a script's data.

**Cause.** A crawl fetches each URL once, whatever headers it was asked for with.

**Fix.** None has been tried yet.

**Test.** None in Go yet. See `known/fragment_saved_for_page.py` and `known/script_gets_page_for_data.py`.
