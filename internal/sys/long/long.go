// Package long keeps `go test ./...` quick. Costly tests, and most seeds of the simulations, run only with FAIRSHARE_TEST_LONG=1, which CI sets.
package long

import (
	"os"
	"testing"
)

// Wanted reports whether the long tests are to run.
func Wanted() bool { return os.Getenv("FAIRSHARE_TEST_LONG") != "" && !testing.Short() }

// Only skips a test unless the long tests are to run.
func Only(t testing.TB) {
	t.Helper()
	if !Wanted() {
		t.Skip("set FAIRSHARE_TEST_LONG=1")
	}
}

// AndWithRace is Only for a test that CI also runs under the race detector, where it sets just FAIRSHARE_REQUIRE_TOOLS.
func AndWithRace(t testing.TB) {
	t.Helper()
	if os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" {
		Only(t)
	}
}
