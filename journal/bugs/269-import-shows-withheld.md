# 269. An import of a signed-in crawl is not withheld

Status: open
Still wrong: A signed-in crawl's files are not withheld once they are imported, so importing them into a public collection publishes its private pages. Nothing warns.

**Found by** an independent check of the clients.

**Showed as** a page of an account that the public could read, after its withheld crawl had been imported by WASAPI into another public collection. `release --undo` left it so.

**Cause.** Whether a crawl was signed in is part of its settings, and `index.Foreign` reads only its files.

**Fix.** None was attempted. The manual says to import such files into a private collection.

**Test.** `lab/bugs/scripts/clients/269-import_shows_withheld.py` is expected to fail.
