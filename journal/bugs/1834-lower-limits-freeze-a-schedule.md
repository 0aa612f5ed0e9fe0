# 1834. Lower limits keep a schedule from being changed

Status: mended

**Found by** an independent check.

**Showed as** 422 for a change of seeds, a curator's *Save* that did nothing, and a page with settings that no run got.

**Cause.** A change was checked with all the schedule's stored settings. The browser refused a hidden field above the limit, and cannot show a message there.

**Fix.** A schedule is shown within the limits, and only what a change asks for is checked. Forms that edit leave the tenant's limits to the API.

**Cost.** None.

**Test.** `TestAScheduleCanBeChangedAfterItsTenantsLimitsAreLowered` in `internal/coordinator/dashboard`.
