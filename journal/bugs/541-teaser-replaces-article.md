# 541. A teaser replaces a whole article

Status: mended

**Found by** an independent check of the fix for bug 502.

**Showed as** 0 of 3 articles whole, without a warning, where only the seed's cookie opens a site, and a footer says "free article" or a link has `?view=full`.

**Cause.** Such a page was asked for without the seed's ids, and the second answer was saved whatever it was.

**Fix.** A stranger's answer is compared (`worker/pipeline/strangers.go`). After a notice of a limit, it must have what the first had (bug 548). For a link that may switch, it must not be refused, and must bring new ids of the same names unless the link does nothing but switch. Otherwise the page is asked for with the ids. `?view=full` and `?page=all` are no switches. What is left is in bug 502.

**Cost.** Up to three requests for such a page.

**Test.** `TestAStrangersAnswerStandsOnlyIfItIsNoWorse` in `internal/worker/pipeline`.
