# 711. Imports take a worker's memory and lanes

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** 565 MiB in a worker of 256, from eight lists with pages of 15 MB, and an import of one record that waited over 90 s behind two small files.

**Cause.** Pages of lists were decoded whole, at once and outside the tenant's turns. A lane was given up only by bytes, which the search for titles did not count.

**Fix.** A page's files are decoded one by one in the tenant's turns. A worker reads only one list at a time for a tenant that has a page of over 1 MiB or over 150,000 entries, and keeps places only for a part's own files.
A lane is also given up after a second if another import waits.

**Cost.** The first large page of each reading is asked for twice.

**Test.** `TestATenantsLargeListsAreReadOneAtATime` and `TestSmallPagesThatAreSlowToSearchLetOthersHaveTheirLane` in `internal/worker/importer`.
