package coordinator

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// pairings is what a coordinator's directory remembers of comparisons (samestore.go): for each other
// coordinator, the two values of --store with which they were last found to share it. The zero value remembers nothing.
type pairings struct {
	dir string
	own []byte // a digest of this coordinator's --store
}

func newPairings(dir, storeURL string) pairings {
	digest := sha256.Sum256([]byte(storeURL))
	return pairings{dir, digest[:]}
}

func (p pairings) path(address string) string {
	return filepath.Join(p.dir, fmt.Sprintf("shares-store-%.8x", sha256.Sum256([]byte(address))))
}

func (p pairings) has(address string, theirs []byte) bool {
	noted, err := os.ReadFile(p.path(address))
	return err == nil && bytes.Equal(noted, slices.Concat(p.own, theirs))
}

// note may fail, since a coordinator without a pairing only waits for a mark.
func (p pairings) note(address string, theirs []byte, shared bool) {
	switch {
	case p.dir == "":
	case !shared:
		_ = os.Remove(p.path(address))
	case !p.has(address, theirs):
		_ = os.WriteFile(p.path(address), slices.Concat(p.own, theirs), 0o600)
	}
}
