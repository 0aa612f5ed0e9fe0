# 2331. A page asks for tomorrow's data

Status: mended

**Found by** an independent check.

**Showed as** `/day/2027-01-11` in an archive of January 10, without a warning. The page got its date from `Intl.DateTimeFormat().format()`.

**Cause.** A window's clock runs a day ahead before its first page. Only `Date` and `performance.now` were set right.

**Fix.** The clock begins a day before the capture. An event's `timeStamp` comes from the page's own clock.

**Cost.** None.

**Test.** `TestEveryClockOfAPageShowsTheDayOfItsCapture` in `internal/renderer/browser`.
