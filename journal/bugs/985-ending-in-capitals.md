# 985. An output's ending in capitals gets a WARC

Status: mended

**Found by** an independent check of the clients.

**Showed as** `-o SITE.WACZ` writing a gzipped WARC, with exit code 0.

**Cause.** `formatOf` knew the endings only in small letters, and any other means a WARC.

**Fix.** It ignores their case.

**Cost.** None.

**Test.** `TestAnOutputsEndingNamesItsFormatInCapitalsToo` in `internal/cli`.
