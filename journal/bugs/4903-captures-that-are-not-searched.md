# 4903. A search can miss captures that replay, and does not count them

Status: open

**Found by** an independent check of the library.

**How it shows.** Those are a PDF with a vague type, an imported revisit without a type, the revisits of an import whose duplicate was deleted, and text behind the first 4 MiB of a page.

**Cause.** Several functions each decide what a capture is, and the type that the crawl has sniffed is thrown away.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/library/4903-deleted_import_takes_revisits_out_of_search.py`, `lab/bugs/scripts/library/4903-downloaded_pdf_is_not_searched.py`, `lab/bugs/scripts/library/4903-revisit_without_a_type_is_not_searched.py`, `lab/bugs/scripts/library/4903-text_behind_a_large_picture_is_lost.py` are expected to fail.
