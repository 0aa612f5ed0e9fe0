package coordinator

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const pairingPause = 3 * time.Second

// pairings is what a coordinator's directory remembers of comparisons (samestore.go): for each other
// coordinator, which process of that was last found to share the store, and with what --store of its own. The zero value remembers nothing.
type pairings struct {
	dir     string
	own     []byte // a digest of this coordinator's --store
	process []byte // random
}

func newPairings(dir, storeURL string) pairings {
	digest := sha256.Sum256([]byte(storeURL))
	return pairings{dir, digest[:], []byte(rand.Text())}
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

// keepPairing compares stores with each other coordinator that is new or has restarted, until ctx ends.
func (c *Coordinator) keepPairing(ctx context.Context) {
	c.withEachOther(func(address string) {
		for more := true; more; more = wait.Sleep(ctx, pairingPause) {
			if reply, err := c.identify(ctx, address, false); err == nil && !c.pairings.has(address, reply.Process) {
				c.compareWith(ctx, address, func(vote) {})
			}
		}
	})
}

func (c *Coordinator) identify(ctx context.Context, address string, wantsMark bool) (*wire.IdentifyReply, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadPatience)
	defer cancel()
	return rpc.NewLedgerClient(c.parts.Network.Conn(address)).Identify(ctx, &wire.IdentifyRequest{WantsMark: wantsMark, Compares: true})
}

// withEachOther makes its calls side by side.
func (c *Coordinator) withEachOther(call func(address string)) {
	var calls sync.WaitGroup
	for _, address := range c.addresses {
		if address != c.parts.Address {
			calls.Go(func() { call(address) })
		}
	}
	calls.Wait()
}
