# The README's tests ran out of time on two cores

**How it showed.** On two cores of a busy machine, `go test ./...` failed in `internal/faulttest` with `test timed out after 10m0s`. No test was stuck.

**The cause.** Each fix has added seeded runs to that package, and Go allows a package ten minutes by default. On two cores, which it shares with another package, it needs about that long.

**The fix.** The README's command now has `-timeout 1h`, as `.ci/run` always had. No test's seeds or limits changed.

**What shows it.** `taskset -c 0,1 go test -timeout 1h ./...` prints the package's time.

**The cost** is none.
