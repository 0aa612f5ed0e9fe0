package coordinator

// After a move of the store, a coordinator that still names the old one would confirm uploads that the cluster lacks. So each
// looks for the others' marks in its own store (see store.Marks), and stays out unless most of those that it has heard share that.
// One that cannot tell yet serves all the same, since the store may be away, but nothing that it stores counts, and no worker gets its mark.
//
// Others that cannot store a mark must not stop one that has only restarted. So until they can, it goes by its last
// comparison with each (pairings.go), if that has run ever since, its own --store is the same, and its store has all that the ledger has confirmed.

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
)

const (
	// comparePatience is how long a coordinator waits for the others' marks before it serves, and for further ones before it is outvoted.
	comparePatience = 1500 * time.Millisecond
	comparePause    = 25 * time.Millisecond
	// markPatience is how long another coordinator is kept waiting for a mark.
	markPatience = 5 * time.Second
	// uploadPatience is how long an upload waits for the comparison to end.
	uploadPatience = 30 * time.Second
)

var errOutvoted = fmt.Errorf("%w: the other coordinators use another copy of it; check --store", store.ErrForeign)

// A finding is what is known of another coordinator's store.
type finding int

const (
	unknown finding = iota
	presumedSame
	same
	different
)

// A vote replaces one finding by the next.
type vote struct{ was, is finding }

// compareStores returns nil once most coordinators are known to share this one's store, however long that takes.
// It fails with errOutvoted, or with ctx.
func (c *Coordinator) compareStores(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	votes := make(chan vote, 3*len(c.addresses))
	calls.Go(func() {
		c.withEachOther(func(address string) { c.compareWith(ctx, address, func(v vote) { votes <- v }) })
	})
	began, needed := time.Now(), len(c.addresses)/2
	for count := map[finding]int{}; count[same] < needed; {
		var outvoted <-chan time.Time
		if count[different] > count[same] { // On a slow store the other votes take longer too.
			outvoted = time.After(min(comparePatience+time.Since(began), 4*comparePatience))
		}
		select {
		case v := <-votes:
			count[v.was]--
			count[v.is]++
			c.mayBeOnCopy.Store(count[different] > 0 || count[same]+count[presumedSame] < needed)
		case <-outvoted:
			return errOutvoted
		case <-ctx.Done():
			if count[different] > count[same] {
				return errOutvoted
			}
			return ctx.Err()
		}
	}
	c.mayBeOnCopy.Store(false)
	return nil
}

// compareWith goes on until it knows whether one coordinator shares this one's store, or ctx ends. It casts up to three votes.
func (c *Coordinator) compareWith(ctx context.Context, address string, cast func(vote)) {
	found, lacked := unknown, false
	for try := 0; found < same && (try == 0 || wait.Sleep(ctx, time.Duration(min(try, 8))*comparePause)); try++ {
		reply, err := c.identify(ctx, address, true)
		if err != nil {
			continue
		}
		was := found
		if reply.Mark == "" {
			if was == unknown && !lacked && c.pairings.has(address, reply.Process) && c.storeIsCurrent(ctx) {
				found = presumedSame
			}
		} else if err := store.CheckMark(ctx, c.parts.Store, reply.Mark); err == nil {
			found = same
			c.pairings.note(address, reply.Process, true)
		} else if errors.Is(err, store.ErrCopy) {
			if found = unknown; lacked { // The first time, it may have been only one gateway.
				found = different
			}
			lacked = true
			c.pairings.note(address, reply.Process, false)
		}
		if found != was {
			cast(vote{was, found})
		}
	}
}

func (c *Coordinator) storeIsCurrent(ctx context.Context) bool {
	w := c.witness.Load()
	return w != nil && w.StoreIsCurrent(ctx)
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
	return c.witness.Load() != nil && c.parts.Convening != nil && c.parts.Convening().Overridden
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
