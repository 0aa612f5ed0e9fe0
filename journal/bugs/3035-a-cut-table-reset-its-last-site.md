# 3035. A table that was cut off reset its last site

Status: mended

**Found by** an independent check of sites, on real processes.

**Showed as** a private single page that became a listed site with the scope `host`, no limit and no frequency. The file ended in the middle of that row, and the import gave no note. If the file ended in the URL, a site with the shortened URL was added. `PUT` also removed all later sites.

**Cause.** A row's missing cells counted as empty, and an empty cell sets the default.

**Fix.** A last row that has neither all its cells nor a line end is refused.

**Cost.** A table that was written by hand may need a last line break. A cut within a row's last cell, or between rows, cannot be seen in a plain file. A broken upload and a cut gzip file were always refused.

**Test.** `TestAFileThatIsCutOffBeforeItsLastCellIsRefused`, in `internal/crawl/site`.
