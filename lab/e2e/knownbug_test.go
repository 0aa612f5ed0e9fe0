package e2e

import (
	"os"
	"testing"
)

// showsKnownBug is Shows of package knownbug, which the lab may not import. It takes how a promise was broken, or nil if it held.
func showsKnownBug(t *testing.T, bug string, breach error) {
	t.Helper()
	switch strict := os.Getenv("FAIRSHARE_KNOWN_BUGS") == "fail"; {
	case breach == nil && !strict:
		t.Errorf("known bug %s no longer shows: remove this mark, and its entry in docs/known-issues.md", bug)
	case breach != nil && strict:
		t.Errorf("known bug %s: %v", bug, breach)
	case breach != nil:
		t.Logf("expected failure, known bug %s: %v", bug, breach)
	}
}
