package e2e

import (
	"os"
	"path/filepath"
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
