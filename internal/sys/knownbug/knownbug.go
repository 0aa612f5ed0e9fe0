// Package knownbug marks a test as expected to fail, because it shows a bug
// that is still open. Each such bug has an entry in docs/known-issues.md.
//
// The test really runs. It fails as usual if it cannot set up its case, and
// hands only its verdict on the bug to this package.
package knownbug

import (
	"os"
	"testing"
)

// strict reports whether open bugs are to fail their tests, as whoever works on one will want.
func strict() bool { return os.Getenv("FAIRSHARE_KNOWN_BUGS") == "fail" }

// Shows takes the verdict of a test that always shows the bug: how the promise
// was broken, or nil if it held. In that case the test fails, so that whoever
// has mended the bug removes the mark and its known issue.
func Shows(t testing.TB, bug string, breach error) {
	t.Helper()
	if breach == nil && !strict() {
		t.Errorf("known bug %s no longer shows: remove this mark, and its entry in docs/known-issues.md", bug)
	}
	MayShow(t, bug, breach)
}

// MayShow is Shows for a test whose verdict depends on timing. Neither verdict fails it.
func MayShow(t testing.TB, bug string, breach error) {
	t.Helper()
	switch {
	case breach == nil:
	case strict():
		t.Errorf("known bug %s: %v", bug, breach)
	default:
		t.Logf("expected failure, known bug %s: %v", bug, breach)
	}
}
