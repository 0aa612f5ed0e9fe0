//go:build !linux

package aside

import "os"

// Set reports false, since only Linux can do that.
func Set(*os.File, int64) bool { return false }
