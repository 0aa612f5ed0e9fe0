package e2e

import (
	"os"
	"testing"
)

// showsKnownBug takes the verdict of a test that is expected to fail. The lab may not import package knownbug.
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
