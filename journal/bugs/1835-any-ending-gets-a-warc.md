# 1835. An output named report.csv gets a WARC

Status: mended

**Found by** an independent check.

**Showed as** `download -o report.csv` writing a gzipped WARC, with exit code 0.

**Cause.** Every unknown ending meant a WARC.

**Fix.** An unknown ending is refused. A name without one, or with only `.gz`, still gets a WARC.

**Cost.** `-o example.org` is refused too.

**Test.** `TestAnOutputsEndingNamesItsFormatInCapitalsToo` and `TestANewUsersSlipsGetAnswersThatHelp` in `internal/cli`.
