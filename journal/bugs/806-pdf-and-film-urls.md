# 806. URLs in PDFs and films are missed or garbled

Status: mended

**Found by** an independent check of capture and formats.

**Showed as** lost links of PDFs, and about 5,400 of a signed film's 28,800 files.

**Cause.** The parsers have gaps, and one document's links may take only 16 MiB.

**Fix.** A PDF's targets are now reported at its end. Until then up to 4 MiB of strings and file specifications are kept, so that references and `/Base` can be followed; a reference to one that was not kept warns. An object begins at its numbers, outside comments. A string is UTF-8 if it can be. Films, clips, `GoToE` and `launchURL` count too.

A film's manifest is known by its first bytes under any type that is searched. DASH gets the queries of annex I from every level, and its rarer files. `crawl.Links` shares a URL's end with the one before, as it did its start, so a signature is stored once. A PDF had room for only 1 MiB of links, and now has a film's. Links beyond that room give `search_cut_short`, and not advice about traps.

**Cost.** A new form of link in format 9; the old forms are read as before. A URL that lies in a PDF as a string to which nothing refers is no longer followed.

**Test.** `TestLinksAreFoundInEveryFormAndPlace`, `TestAnyPartOfALinkMayBeAnObjectOfItsOwn`, `TestEveryKindOfAddressingGivesAllOfAFilmsFiles`, `TestLinksComeBackAsTheyWereAddedWhateverTheyShare` and `TestNoLinkIsLostWithoutAWarning`.
