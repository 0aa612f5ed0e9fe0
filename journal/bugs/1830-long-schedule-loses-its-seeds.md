# 1830. Adding a seed to a long schedule drops the others

Status: mended

**Found by** an independent check.

**Showed as** a schedule of 1,200 seeds that had 2 after one was added in the dashboard.

**Cause.** The API showed only the first seed of a list, and a change replaces all seeds.

**Fix.** `GET /v1/schedules/ID/seeds` gives them all, with a version that a change names.

**Cost.** A client reads and sends the whole list to change one seed.

**Test.** `TestASeedThatIsAddedToALongScheduleJoinsTheOthers` in `internal/coordinator/dashboard`.
