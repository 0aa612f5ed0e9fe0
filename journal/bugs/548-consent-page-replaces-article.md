# 548. A consent page replaces whole articles

Status: mended

**Found by** an independent check of the fixes for bugs 502 and 541.

**Showed as** 12 of 12 articles saved as a consent page, without a warning, where a footer says "free article".

**Cause.** A stranger's answer stood if it had more bytes, whatever it said.

**Fix.** The request carries a gist of the first answer (`cookies/gist.go`). The stranger's must have its title, no less text, and its longest sentences, apart from an offer's worth. Otherwise the page is asked for with the seed's ids.

**Cost.** About 500 bytes on such a request. A paywall whose offer is long and in unusual words keeps its teaser, as bug 502 says.

**Test.** `TestAStrangersAnswerStandsOnlyIfItIsNoWorse` in `internal/worker/pipeline`.
