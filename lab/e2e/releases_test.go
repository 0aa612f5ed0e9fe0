package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// earlierReleases returns the programs that scripts/releases.sh has built, oldest first.
func earlierReleases() []string { return filepath.SplitList(os.Getenv("FAIRSHARE_TEST_OLD")) }

// lastReleaseOr returns the newest of those, or the given program if there is none.
func lastReleaseOr(current string) string {
	if all := earlierReleases(); len(all) > 0 {
		return all[len(all)-1]
	}
	return current
}

// format6Or returns the release of format 6, or the given program if that has not been built.
// Later releases no longer write what some tests need to start from, such as secrets in the clear.
func format6Or(t *testing.T, current string) string {
	for _, release := range earlierReleases() {
		if formatOf(t, release) == 6 {
			return release
		}
	}
	return current
}
