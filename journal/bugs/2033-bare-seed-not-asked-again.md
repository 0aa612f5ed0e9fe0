# 2033. A seed without a scheme can miss its second try

Status: mended

**Showed as:** If https fails once for a seed without a scheme, and http leads back to that https URL through another address, the URL is not asked for again.

**Found by** the fix for bug 1832, whose cost this is.

**Cause.** The try by http stands in for the seed once it has redirected elsewhere.

**Fix.** The crawl remembers that it has left a URL to its twin, and asks again when any seed's redirect leads there. If the redirect comes first, the URL is not left.

**Test.** `TestABareNameIsAskedForAgainIfHTTPLeadsBackThroughAnotherAddress` in `internal/partition`.
