# 954. Seeds without a scheme are lost if they share a host that has only http

Status: mended

**Found by** reading the code for [913](913-dashboard-says-what-is-not-so.md).

**Showed as** 2 of 40 such seeds saved, and no warning, in a simulated crawl.

**Cause.** Once http had served one seed of a host, the others were given up at https as served already. Only a failed request added the twin by http, and they made none.

**Fix.** Giving up https adds the twin. A scheme is given up only while it has served no seed itself, so both twins cannot be.

An independent check then lost 10 of 10 at a site that serves some seeds by http, and redirects the rest. A twin that redirects to the URL which was given up for it now has that fetched. A name whose own request has failed is given up only once its own twin is served.

**Test.** `TestEveryBareNameOfASiteWithOnlyHTTPIsSaved`, `TestNoBareNameIsLostWhileHTTPSComesBack` and `TestABareNameIsFetchedByHTTPSIfHTTPServesOnlyOtherSeeds` in `internal/partition`.
