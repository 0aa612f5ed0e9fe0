# 806. URLs in PDFs and films are missed or garbled

Status: open
Still wrong: Some links in PDFs, and some files of streamed films, are not saved.

**Found by** an independent check of capture and formats.

**Showed as** lost links of PDFs, and about 5,400 of a signed film's 28,800 files.

**Cause.** The parsers have gaps, and one document's links may take only 16 MiB.

**Fix.** None has been tried yet.

**Test.** None in Go yet. See `outside/pdf_links_lost.py`, `outside/film_files_lost.py` and `capture/signed_film_loses_files.py`.
