package coordinator

// After a move of the store, a coordinator that still names the old one would confirm uploads that the cluster lacks. So each
// looks for the others' marks in its own store (see store.Marks), and stays out unless most of those that it has heard share that.
// One that cannot tell yet serves all the same, since the store may be away, but nothing that it stores counts, and no worker gets its mark.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	// comparePatience is how long a coordinator waits for the others' marks before it serves, and for further ones before it is outvoted.
	comparePatience = 1500 * time.Millisecond
	comparePause    = 25 * time.Millisecond
	// uploadPatience is how long an upload waits for the comparison to end.
	uploadPatience = 30 * time.Second
)

var errOutvoted = fmt.Errorf("%w: the other coordinators use another copy of it; check --store", store.ErrForeign)

// compareStores returns nil once most coordinators are known to share this one's store, however long that takes.
// It fails with errOutvoted, or with ctx.
func (c *Coordinator) compareStores(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	votes := make(chan bool, len(c.addresses))
	for _, address := range c.addresses {
		if address != c.parts.Address {
			calls.Go(func() { c.compareWith(ctx, address, votes) })
		}
	}
	began := time.Now()
	for same, different := 0, 0; same < len(c.addresses)/2; {
		var outvoted <-chan time.Time
		if different > same { // On a slow store the other votes take longer too.
			outvoted = time.After(min(comparePatience+time.Since(began), 4*comparePatience))
		}
		select {
		case shared := <-votes:
			if shared {
				same++
			} else {
				different++
			}
		case <-outvoted:
			return errOutvoted
		case <-ctx.Done():
			if different > same {
				return errOutvoted
			}
			return ctx.Err()
		}
	}
	c.mayBeOnCopy.Store(false)
	return nil
}

// compareWith sends whether one coordinator shares this one's store, unless ctx ends first.
func (c *Coordinator) compareWith(ctx context.Context, address string, votes chan<- bool) {
	lacked := false
	for try := 0; try == 0 || wait.Sleep(ctx, time.Duration(min(try, 8))*comparePause); try++ {
		asking, cancel := context.WithTimeout(ctx, uploadPatience)
		reply, _ := rpc.NewLedgerClient(c.parts.Network.Conn(address)).Identify(asking, &wire.IdentifyRequest{WantsMark: true, Compares: true})
		if cancel(); reply.GetMark() == "" {
			continue
		}
		err := store.CheckMark(ctx, c.parts.Store, reply.Mark)
		lacks := errors.Is(err, store.ErrCopy)
		if err == nil || lacks && lacked { // The first time, it may have been only one gateway.
			votes <- err == nil
			return
		}
		lacked = lacked || lacks
	}
}

// awaitSameStore returns once this coordinator is no longer outvoted, and false if ctx ends first.
func (c *Coordinator) awaitSameStore(ctx context.Context) bool {
	var reminder wait.Reminder
	for err := errOutvoted; errors.Is(err, errOutvoted); err = c.compareStoresFor(ctx, uploadPatience) {
		if reminder.Due() {
			c.parts.Log.Error("this coordinator stays out of the cluster", "because", err)
		}
		if ctx.Err() != nil {
			return false
		}
	}
	return ctx.Err() == nil
}

func (c *Coordinator) compareStoresFor(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return c.compareStores(ctx)
}

// isOverridden reports whether the operator has told these coordinators to go on without most others. Nothing may then wait for a majority.
func (c *Coordinator) isOverridden() bool {
	return c.backup.Load() != nil && c.parts.Bootstrapping != nil && c.parts.Bootstrapping().Overridden
}

// awaitShared returns nil once the store is known to be that of the others.
func (c *Coordinator) awaitShared(ctx context.Context) error {
	for began := time.Now(); c.mayBeOnCopy.Load() && !c.isOverridden(); {
		if !wait.Sleep(ctx, comparePause) || time.Since(began) > uploadPatience {
			return fmt.Errorf("%w: this coordinator has yet to find that the others share its store", ledger.ErrUnavailable)
		}
	}
	return nil
}

// uploads is the store for all that a coordinator writes, except its marks.
type uploads struct {
	store.Store
	c *Coordinator
}

// Put succeeds only after awaitShared.
func (u uploads) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if err := u.Store.Put(ctx, name, data, size); err != nil {
		return err
	}
	return u.c.awaitShared(ctx)
}
