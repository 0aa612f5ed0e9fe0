# 3039. A single page looked active while its shared schedule was paused

Status: mended

**Found by** an independent check of sites, on real processes.

**Showed as** `"paused": false` and a frequency, although no run came. Resuming the site answered 200 and did nothing.

**Cause.** The site showed only its own flag.

**Fix.** The site shows the schedule's pause too. Resuming such a site gets 409, with the schedule's id.

**Cost.** The table's column `active` still has only the site's own flag, so that an export and an import change nothing.

**Test.** `TestTheSchedulesOfSitesCanOnlyBePausedAndGoWithTheirCollection`, in `internal/coordinator/server`.
