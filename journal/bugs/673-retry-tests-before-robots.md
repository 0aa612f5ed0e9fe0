# 673. A retry tests a host before it has read robots.txt

Status: open
Still wrong: While a site's robots.txt fails, a retry sends it a few `HEAD` requests for a page that the old crawl saved, although pages should wait.

**Found by** the audits of `mixed-day` and `mixed-storm` in `lab/check.sh`.

**Showed as** 41 breaches of `robots.txt` in `mixed-day`. Those that the audit printed were all by retries, at sites that answered 503.

**Cause.** By the fix of [607](607-broken-pages-hold-crawl.md), a retry inherits its controls. `isStillAllowed` in `partition/head.go` takes a control for allowed if it has no rules, which is true only of a page that this crawl was served.

**Fix.** None was attempted. To hold the test back must not count as a `HEAD` that showed nothing, or broken pages could hold a retry for an hour again.

**Test.** `TestARetryAsksForNoPageWhileItCannotReadRobots` in `internal/partition` is expected to fail.
