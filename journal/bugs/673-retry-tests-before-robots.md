# 673. A retry tests a host before it has read robots.txt

Status: mended

**Found by** the audits of `mixed-day` and `mixed-storm` in `lab/check.sh`.

**Showed as** 41 breaches of `robots.txt` in `mixed-day`. Those that the audit printed were all by retries, at sites that answered 503.

**Cause.** By the fix of [607](607-broken-pages-hold-crawl.md), a retry inherits its controls. `isStillAllowed` in `partition/head.go` takes a control for allowed if it has no rules, which is true only of a page that this crawl was served.

**Fix.** A page has no control while its host fails at robots.txt. No test is then due, so none counts as having shown nothing.

**Test.** `TestARetryAsksForNoPageWhileItCannotReadRobots` in `internal/partition`.
