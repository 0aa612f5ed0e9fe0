# 3040. One odd URL kept an export from being imported

Status: mended

**Found by** an independent check of sites, on real processes.

**Showed as** 422 for a collection's own export, if a site had been added with a no-break space after its `#`, or with a URL that looks like a rule of scope. With an invisible mark at the end of its route, the site was removed and another was added.

**Cause.** A call took URLs that a table's cell cannot hold.

**Fix.** A site's URL must come back from a cell as it is.

**Cost.** Such a URL needs `%` escapes.

**Test.** `TestNoSiteHasAURLThatItsExportWouldNotGiveBack`, in `internal/crawl/site`.
