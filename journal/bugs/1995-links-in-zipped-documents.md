# 1995. Links in EPUB and Office files are not followed

Status: open
Still wrong: A page that only such a file links to is not found, and nothing warns.

**Found by** an independent check.

**Cause.** These formats are ZIP files, which `web/links` does not open.

**Fix.** None was attempted. A small ZIP file can unpack to any size, so the search must be bounded and must get a workspace, as that of a PDF does.

**Test.** `TestTheLinksOfAnEPUBAreFound` in `internal/web/links` is expected to fail.
