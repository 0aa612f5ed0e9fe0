# 3037. A table's rows without a site cost its tenant nothing

Status: mended

**Found by** an independent check of sites, on real processes.

**Showed as** 9 to 31 s of a coordinator's work for each preview of 58 to 117 KB, on a busy machine. The tables were compressed, and had millions of comments or repeated rows. A tenant could keep two such calls running at each coordinator, and hanging up ended none.

**Cause.** The import paid, and looked at its context, only for a row that gave a new URL. The search for the meaning of a column named Type never paid.

**Fix.** The import also pays before each 4 KiB that it reads.

**Cost.** None.

**Test.** `TestRowsThatGiveNoSiteArePaidForToo`, in `internal/crawl/site`.
