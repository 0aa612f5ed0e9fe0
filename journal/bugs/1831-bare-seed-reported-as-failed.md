# 1831. A seed without a scheme is reported as failed and redirected

Status: mended

**Found by** an independent check.

**Showed as** a report with the seed `https://town.test/` as failed, and as redirecting to `http://town.test/`, although the site has only http and was saved whole.

**Cause.** The try by http is queued as a redirect's target, and the index counted it as one.

**Fix.** A seed's totals keep that try apart, and the report shows it in place of the try by https.

**Cost.** An index from before format 12 lacks the status by http. Its rows show the status 0, and still count one failure.

**Test.** `TestTheReportShowsSeedsWithoutASchemeAsTheirSiteAnswered` in `internal/coordinator/dashboard`.
