package coordinator

// After a move of the store, a coordinator that still names the old one would confirm uploads that the cluster lacks. So each
// looks for the others' marks in its own store (see store.Marks), and stays out unless most of those that it has heard share that.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	// comparePatience is how long a coordinator that starts waits for the others' marks, which it cannot get while the store is away.
	comparePatience = 1500 * time.Millisecond
	comparePause    = 25 * time.Millisecond
)

var errOutvoted = fmt.Errorf("%w: the other coordinators use another copy of it; check --store", store.ErrForeign)

// compareStores reports whether it has seen that most coordinators share this one's store. If not, it may fail with errOutvoted.
func (c *Coordinator) compareStores(ctx context.Context) (shared bool, _ error) {
	ctx, decided := context.WithTimeout(ctx, comparePatience)
	defer decided()
	var same, different atomic.Int32
	var calls sync.WaitGroup
	half := int32(len(c.addresses) / 2)
	for _, address := range c.addresses {
		if address == c.parts.Address {
			continue
		}
		calls.Go(func() {
			for lacked, more := false, true; more; more = wait.Sleep(ctx, comparePause) {
				reply, _ := rpc.NewLedgerClient(c.parts.Network.Conn(address)).Identify(ctx, &wire.IdentifyRequest{WantsMark: true})
				if reply.GetMark() == "" {
					continue
				}
				switch err := store.CheckMark(ctx, c.parts.Store, reply.Mark); {
				case err == nil:
					if same.Add(1) >= half {
						decided()
					}
					return
				case !errors.Is(err, store.ErrCopy):
				case lacked: // The first time, it may have been only one gateway.
					different.Add(1)
					return
				default:
					lacked = true
				}
			}
		})
	}
	if calls.Wait(); same.Load() >= half {
		return true, nil
	} else if different.Load() > same.Load() {
		return false, errOutvoted
	}
	return false, nil
}

// keepComparing goes on until the store is known to be shared, or not to be.
func (c *Coordinator) keepComparing(ctx context.Context) error {
	for wait.Sleep(ctx, comparePatience) {
		if shared, err := c.compareStores(ctx); shared || err != nil {
			return err
		}
	}
	return nil
}

// awaitSameStore returns once this coordinator is no longer outvoted, and false if ctx ends first.
func (c *Coordinator) awaitSameStore(ctx context.Context) bool {
	var reminder wait.Reminder
	for err := errOutvoted; err != nil; _, err = c.compareStores(ctx) {
		if reminder.Due() {
			c.parts.Log.Error("this coordinator stays out of the cluster", "because", err)
		}
		if !wait.Sleep(ctx, comparePatience) {
			return false
		}
	}
	return ctx.Err() == nil
}
