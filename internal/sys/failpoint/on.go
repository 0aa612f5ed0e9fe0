//go:build failpoints

package failpoint

import (
	"slices"
	"strings"
)

// The linker sets list to the names that are on, with commas between them.
var list string

var names = strings.Split(list, ",")

// On reports whether this build has the named bug.
func On(name string) bool { return slices.Contains(names, name) }
