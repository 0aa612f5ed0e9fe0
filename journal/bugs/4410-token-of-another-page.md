# 4410. A page's data can be saved as an error, without a warning

Status: open

**Found by** an independent check of capture.

**How it shows.** This happens if each page asks one address for its session's token. Every page then gets the first page's token.

**Cause.** A crawl has one capture for each URL, but one session for each page.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/capture/4410-token_of_another_page.py` is expected to fail.
