# 2033. A seed without a scheme can miss its second try

Status: open
Still wrong: If https fails once for a seed without a scheme, and http leads back to that https URL through another address, the URL is not asked for again.

**Found by** the fix for bug 1832, whose cost this is.

**Cause.** The try by http stands in for the seed once it has redirected elsewhere.

**Fix.** None was attempted.

**Test.** `TestABareNameIsAskedForAgainIfHTTPLeadsBackThroughAnotherAddress` in `internal/partition` is expected to fail.
