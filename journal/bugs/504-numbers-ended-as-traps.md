# 504. Numbered folders and tables of figures are ended as traps

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** 420 of 450 election results missing, with a warning.

**Cause.** The first page of a shape is always barren, and counts against its kind of link. New figures are ignored if the link has changed only words.

**Fix.** A link that only adds a number to a folder's URL has an allowance of its own (bug 549), one that adds a name with a number counts as of a known shape, and a number may come five times in a path. A new shape with numbers is charged once, however many links have it. A page within four steps of a fresh one is no longer barren if it has the words of an earlier page with other figures, and at most three new links (`novelty/tables.go`). Numbers that the seed shows too are taken for counters.
Three earlier tries graded each page with a new number in its parent's folder as numbered, and took loops of relative links and filters in folders beyond their bounds. Without the demand for the same words, filtered lists passed for tables, and 4,000 URLs were still queued at the bound.

**Cost.** Of the 200 made-up sites, one takes over 15% more requests: the loop of numbered relative links, with 107 instead of 85.

**Test.** `TestNumberedFoldersAreAllSaved` and `TestTablesOfFiguresAreAllSaved` in `internal/web/novelty`.
