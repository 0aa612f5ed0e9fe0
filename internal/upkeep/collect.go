package upkeep

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// Now and then all generations are listed, to find uploads that landed after
	// theirs was swept: so often that it comes to listedPerPass objects a pass.
	listedPerPass = 20_000
	// Other passes list a generation again only when it has lost one in
	// worthListing of its objects, so that listing costs a constant for each.
	worthListing = 8
	// logsPerPass is how many logs are read for each generation, on average, at most.
	// With more to read, some generations have no pass.
	logsPerPass = 2500
	// logsPerSecond spreads those reads out. All at once, they would take every core
	// of the leader for seconds, and every call to the ledger would wait for that.
	logsPerSecond, logsAtOnce = 1000, 100
	// sweptAtOnce is how many generations are swept side by side.
	sweptAtOnce = 6
	// slowPass is how long a pass may take before the operator is told.
	slowPass = 30 * time.Second
	// unswept stands for the survivors of a generation that has to be listed.
	unswept = math.MaxInt
)

// A collector deletes the objects under pack.Prefix that nothing needs.
//
// Age alone makes nothing garbage. Each generation raises the floor, below which no
// commit may name a new object. A pass takes all heads at one revision, marks what their
// logs need, and deletes the rest of what lies below that revision's floor.
type collector struct {
	cfg         Config
	seed        maphash.Seed
	pace        *rate.Limiter // of reading logs
	advanced    chan struct{} // a generation has begun
	owedReads   atomic.Int64  // of logs, that no generation has made up for
	deleted     atomic.Int64  // objects, or attempts at them
	owedListing int           // likewise of objects, in the last listing of all

	floor     int64                 // of the last pass
	survivors map[int64]int         // by generation below it: objects marked when it was last swept
	resting   map[*wire.Head][]mark // of heads without a holder, which seldom change
}

// A mark stands for an object. Should two collide, garbage is kept until the next term.
type mark struct {
	generation int64
	hash       uint64
}

// marks are what one pass must keep.
type marks struct {
	floor int64

	mu      sync.Mutex
	objects map[int64]map[uint64]struct{} // by generation
	unknown [][2]int64                    // ranges of generations that an unread log may name
}

func newCollector(cfg Config) *collector {
	return &collector{
		cfg: cfg, seed: maphash.MakeSeed(), pace: rate.NewLimiter(logsPerSecond, logsAtOnce),
		advanced: make(chan struct{}, 1), survivors: map[int64]int{},
	}
}

func (c *collector) markOf(name string) mark {
	return mark{pack.Generation(name), maphash.String(c.seed, name)}
}

// advance begins a generation. It waits for no pass, or a slow one would lengthen the
// grace, and so add to the garbage that made it slow.
func (c *collector) advance(ctx context.Context) error {
	// While the store is away the floor stays, and spares the uploads that wait for it.
	if err := c.cfg.CheckStore(ctx); err != nil {
		return err
	}
	lag := (c.cfg.Grace + c.cfg.CollectEvery - 1) / c.cfg.CollectEvery
	if err := c.cfg.Term.NextGeneration(ctx, int64(lag)); err != nil {
		return err
	}
	if c.owedReads.Add(-logsPerPass) < 0 {
		c.owedReads.Store(0)
	}
	select {
	case c.advanced <- struct{}{}:
	default:
	}
	return nil
}

// awaitPass returns when a pass is due, or false if ctx ends first.
func (c *collector) awaitPass(ctx context.Context) bool {
	for {
		select {
		case <-c.advanced:
			if c.owedReads.Load() <= 0 {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
}

func (c *collector) pass(ctx context.Context) error {
	roots, floor, err := c.cfg.Ledger.Roots(ctx)
	if err != nil {
		return err
	}
	began, deleted := time.Now(), c.deleted.Load()
	m, unread := c.mark(ctx, roots, floor)
	marking := time.Since(began)
	err = c.sweep(ctx, m)
	if took := time.Since(began); took > slowPass {
		c.cfg.Log.Info("collecting garbage took long", "took", took.Round(time.Second), "marking", marking.Round(time.Second),
			"deleted", c.deleted.Load()-deleted)
	}
	return errors.Join(unread, err)
}

// mark's result is safe to sweep by even if it also returns an error.
func (c *collector) mark(ctx context.Context, roots []ledger.Root, floor int64) (*marks, error) {
	m := &marks{floor: floor, objects: map[int64]map[uint64]struct{}{}}
	resting := map[*wire.Head][]mark{}
	reads := newStoreGroup(ctx)
	for _, root := range roots {
		position := root.Head.Position
		if position.OldestGeneration >= floor {
			continue
		}
		reads.do(func(ctx context.Context) error {
			needed, err := c.needs(ctx, root.Head)
			m.mu.Lock()
			defer m.mu.Unlock()
			if err != nil {
				m.unknown = append(m.unknown, [2]int64{position.OldestGeneration, position.NewestGeneration})
				return fmt.Errorf("keeping generations %d to %d for crawl %s: %w",
					position.OldestGeneration, position.NewestGeneration, root.Crawl, err)
			}
			m.addLocked(needed)
			if root.Head.Holder == "" {
				resting[root.Head] = needed
			}
			return nil
		})
	}
	err := reads.wait()
	c.resting = resting
	return m, err
}

func (c *collector) needs(ctx context.Context, head *wire.Head) ([]mark, error) {
	if needed, ok := c.resting[head]; ok {
		return needed, nil
	}
	c.owedReads.Add(1)
	if err := c.pace.Wait(ctx); err != nil {
		return nil, err
	}
	log, err := pack.ReadLog(ctx, c.cfg.Store, head.Position)
	if err != nil {
		return nil, err
	}
	var needed []mark
	for _, name := range log.Objects(head) {
		needed = append(needed, c.markOf(name))
	}
	return needed, nil
}

func (m *marks) addLocked(needed []mark) {
	for _, n := range needed {
		if m.objects[n.generation] == nil {
			m.objects[n.generation] = map[uint64]struct{}{}
		}
		m.objects[n.generation][n.hash] = struct{}{}
	}
}

// complete reports whether every object that is needed of a generation is marked.
// A head that states no newest generation may name any.
func (m *marks) complete(generation int64) bool {
	return generation < m.floor && !slices.ContainsFunc(m.unknown, func(r [2]int64) bool {
		return r[0] <= generation && (generation <= r[1] || r[1] == 0)
	})
}

func (c *collector) sweep(ctx context.Context, m *marks) error {
	if c.owedListing -= listedPerPass; c.owedListing <= 0 {
		if err := c.survey(ctx, m); err != nil {
			return err
		}
	} else {
		for generation := max(1, c.floor); generation < m.floor; generation++ {
			c.survivors[generation] = unswept
		}
	}
	c.floor = m.floor

	// One at a time, listing and deleting take turns, and fall behind a thousand workers.
	var sweeps errgroup.Group
	sweeps.SetLimit(sweptAtOnce)
	generations := slices.Sorted(maps.Keys(c.survivors))
	swept := make([]bool, len(generations))
	for i, generation := range generations {
		before, now := c.survivors[generation], len(m.objects[generation])
		if m.complete(generation) && before-now > before/worthListing {
			sweeps.Go(func() error {
				err := c.sweepGeneration(ctx, generation, m.objects[generation])
				swept[i] = err == nil
				return err
			})
		}
	}
	err := sweeps.Wait()
	for i, generation := range generations {
		if !swept[i] {
			continue
		}
		if c.survivors[generation] = len(m.objects[generation]); c.survivors[generation] == 0 {
			delete(c.survivors, generation)
		}
	}
	return err
}

// survey counts the objects of every generation below the floor.
func (c *collector) survey(ctx context.Context, m *marks) error {
	counts, listed := map[int64]int{}, 0
	for object, err := range c.cfg.Store.List(ctx, pack.Prefix, "") {
		if err != nil {
			return err
		}
		if generation := pack.Generation(object.Name); generation >= m.floor {
			break
		} else if generation > 0 { // or it is none of ours
			counts[generation]++
		}
		listed++
	}
	for generation, count := range counts {
		if count > len(m.objects[generation]) {
			counts[generation] = unswept
		}
	}
	c.survivors, c.owedListing = counts, listed
	return nil
}

func (c *collector) sweepGeneration(ctx context.Context, generation int64, needed map[uint64]struct{}) error {
	deletes := newStoreGroup(ctx)
	for object, err := range c.cfg.Store.List(ctx, pack.Name(generation, ""), "") {
		if err != nil {
			return errors.Join(err, deletes.wait())
		}
		if _, ok := needed[c.markOf(object.Name).hash]; !ok {
			c.deleted.Add(1)
			deletes.do(func(ctx context.Context) error { return c.cfg.Store.Delete(ctx, object.Name) })
		}
	}
	return deletes.wait()
}
