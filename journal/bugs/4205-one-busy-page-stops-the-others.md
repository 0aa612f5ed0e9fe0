# 4205. One single page that answers 429 stops all others of its frequency

Status: mended

**Found by** an independent check of the library.

**Showed as** a healthy page with no capture after three runs' time.

**Cause.** Up to 200 pages of any hosts share a schedule, and a schedule skips its runs while the last has not ended.

**Fix.** A shared schedule whose run is still fetching when the next is due gives half of its hosts to a new schedule, and both run. See [450](../450-dividing-a-shared-schedule.md).

**Cost.** Up to about eight more schedules for each slow host, which are not joined again. Each step cancels the slow run.

**Test.** `TestNoSinglePageMissesARunForAnotherHost`.
