# 4804. A download of some dates lacks linked files

Status: mended

**Found by** an independent check of what a library does with its archives.

**Showed as** a collection's WACZ from a watch's second run on, which lacked a PDF on another host. The same dates with `site` had the PDF.

**Cause.** A linked file was added only if it lay outside the chosen site. Without a site, none does.

**Fix.** A file on another host than its page is added too.

**Cost.** Such a download makes one more lookup for each of those links.

**Test.** `TestADownloadOfSomeDatesHasTheLinkedFilesOfEarlierDates` in `internal/faulttest`.
