# A crawl that had left a worker without a route still rested its hosts

**How it showed.** A new crawl was placed on a worker that reached no site, and was moved after 11 s. Its new holder then waited 7.6 s more before its first request.

**Cause.** The failures on the first worker had lengthened the host's rest, and the next holder carried that on.

**Fix.** If the last failure was excused, because its worker reached no site, a new holder probes the host at once.

**Test.** `TestANewHolderDoesNotSitOutARestThatOneWithoutTheWebBuiltUp` in `internal/partition`.

**Cost.** While the whole cluster reaches no site, each change of holder adds one probe for each host in trouble.
