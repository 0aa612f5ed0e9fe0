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
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// All generations are listed in turn, at listedPerPass objects a pass. That finds those from before
	// the collector began, and uploads that landed after their generation was swept.
	listedPerPass = 20_000
	// Other passes list a generation again only when 1/worthListing of its objects have
	// become garbage, so that the cost of listing stays in proportion to what is deleted.
	worthListing = 8
	// logsPerPass bounds how many logs are read for each new generation, on average.
	// If a pass has to read more, the next passes are skipped to make up for it.
	logsPerPass = 2500
	// logsPerSecond spreads those reads out. All at once, they would take every core
	// of a coordinator for seconds, and every call to the ledger would wait for that.
	logsPerSecond, logsAtOnce = 1000, 100
	logTries, logPause        = 5, 50 * time.Millisecond
	// sweptAtOnce is how many generations are swept side by side.
	sweptAtOnce = 6
	// slowPass is how long a pass may take before the operator is told, and how long its survey begins further generations.
	slowPass = 30 * time.Second
	// unswept stands for the survivors of a generation that has to be listed.
	unswept = math.MaxInt
)

// A Collector deletes the objects under pack.Prefix that nothing needs.
//
// Age alone makes nothing garbage. Each generation raises the floor, below which no
// commit may name a new object. A pass takes all heads at one revision, marks what their
// logs need, and deletes the rest of what lies below that revision's floor.
//
// That needs no fence, so any coordinator can do it.
type Collector struct {
	cfg      Config // without a Term
	seed     maphash.Seed
	pace     *rate.Limiter // of reading logs
	readDebt atomic.Int64  // logs read beyond logsPerPass; no pass is made until it is paid off
	deleted  atomic.Int64  // objects that it has tried to delete

	busy        sync.Mutex // guards the rest
	damage      wait.Reminder
	epoch       int64 // of the leader under which it was learned
	listingDebt int   // objects in the last survey, less listedPerPass for each pass since

	floor     int64                 // of the last pass
	surveyed  int64                 // the generation at which the next survey begins
	paidAt    int64                 // the floor up to which readDebt has been paid
	survivors map[int64]int         // by generation below the floor: how many objects were needed when it was last swept
	unheld    map[*wire.Head][]mark // remembered for heads without a holder, which seldom change
}

// A mark is the hash of a needed object. Should two collide, garbage is kept until the next term.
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

// NewCollector returns a Collector that does nothing until it is asked to.
func NewCollector(cfg Config) *Collector {
	return &Collector{cfg: cfg, pace: rate.NewLimiter(logsPerSecond, logsAtOnce), seed: maphash.MakeSeed(), survivors: map[int64]int{}}
}

func (c *Collector) markOf(name string) mark {
	return mark{pack.Generation(name), maphash.String(c.seed, name)}
}

// Collect makes a pass, unless the last ones have read too many logs.
func (c *Collector) Collect(ctx context.Context) error {
	if !c.busy.TryLock() {
		return errors.New("an earlier pass has not ended")
	}
	defer c.busy.Unlock()
	if err := c.cfg.CheckStore(ctx); err != nil {
		return err
	}
	_, epoch := c.cfg.Ledger.Leader() // before the roots, so that they are not of an earlier one
	roots, floor, err := c.cfg.Ledger.Roots(ctx)
	if err != nil {
		return err
	}
	if epoch != c.epoch { // The ledger may have been restored.
		c.epoch, c.listingDebt, c.paidAt, c.unheld, c.seed = epoch, 0, 0, nil, maphash.MakeSeed()
		c.floor, c.surveyed = 0, 0
		clear(c.survivors)
	}
	c.readDebt.Store(max(0, c.readDebt.Load()-logsPerPass*max(1, floor-c.paidAt)))
	c.paidAt = floor
	if c.readDebt.Load() > 0 {
		return nil
	}
	if err := c.cfg.Ledger.AwaitWitness(ctx, epoch); err != nil {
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
	// Damage does not fail the pass, or the leader would have every coordinator repeat it.
	if isDamage(unread) {
		if c.damage.Due() {
			c.cfg.Log.Warn("cannot collect all garbage for now", "error", unread)
		}
		return err
	}
	return errors.Join(unread, err)
}

func isDamage(err error) bool {
	return errors.Is(err, pack.ErrDamaged) || errors.Is(err, store.ErrNotFound)
}

// mark finds the objects that the heads need. Its result is safe to sweep by even if it also returns an error.
func (c *Collector) mark(ctx context.Context, roots []ledger.Root, floor int64) (*marks, error) {
	m := &marks{floor: floor, objects: map[int64]map[uint64]struct{}{}}
	unheld := map[*wire.Head][]mark{}
	reads := store.NewGroup(ctx)
	for _, root := range roots {
		position := root.Head.Position
		if position.OldestGeneration >= floor {
			continue
		}
		reads.Go(func(ctx context.Context) error {
			needed, unknown, err := c.needs(ctx, root.Head)
			m.mu.Lock()
			defer m.mu.Unlock()
			m.addLocked(needed)
			if err != nil {
				m.unknown = append(m.unknown, unknown...)
				return fmt.Errorf("keeping the generations %v for crawl %s: %w", unknown, root.Crawl, err)
			}
			if root.Head.Holder == "" {
				unheld[root.Head] = needed
			}
			return nil
		})
	}
	err := reads.Wait()
	c.unheld = unheld
	return m, err
}

// needs returns what a head needs. With an error, it may also need anything in the unknown ranges of generations.
func (c *Collector) needs(ctx context.Context, head *wire.Head) (needed []mark, unknown [][2]int64, err error) {
	if needed, ok := c.unheld[head]; ok {
		return needed, nil, nil
	}
	all := [][2]int64{{head.Position.OldestGeneration, head.Position.NewestGeneration}}
	c.readDebt.Add(1)
	if err := c.pace.Wait(ctx); err != nil {
		return nil, all, err
	}
	// One unread log can keep every generation, and among thousands of reads from a busy store some always fail.
	log, err := pack.ReadLog(ctx, c.cfg.Store, head.Position)
	for try := 1; err != nil && !isDamage(err) && try < logTries && wait.Sleep(ctx, wait.Backoff(try, logPause, time.Second)); try++ {
		log, err = pack.ReadLog(ctx, c.cfg.Store, head.Position)
	}
	if err != nil {
		return nil, all, err
	}
	shelved, err := log.ShelvedObjects(ctx, c.cfg.Store)
	if err != nil {
		return nil, all, err
	}
	for _, name := range shelved {
		needed = append(needed, c.markOf(name))
	}
	for _, name := range log.Objects(head) {
		needed = append(needed, c.markOf(name))
	}
	for _, shelf := range log.Shelves(head) {
		spans, failure := pack.ReadShelves(ctx, c.cfg.Store, []*wire.Shelf{shelf}, head.Gaps, shelf.Start, shelf.End)
		if failure != nil {
			unknown, err = append(unknown, [2]int64{shelf.OldestGeneration, shelf.NewestGeneration}), failure
		}
		for _, span := range spans {
			needed = append(needed, c.markOf(span.Ref.Object))
		}
	}
	return needed, unknown, err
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

// sweep deletes what is not marked, in those generations that are worth listing.
func (c *Collector) sweep(ctx context.Context, m *marks) error {
	for generation := c.floor; 0 < generation && generation < m.floor; generation++ {
		c.survivors[generation] = unswept
	}
	c.floor = m.floor
	if c.listingDebt -= listedPerPass; c.listingDebt <= 0 {
		if err := c.survey(ctx, m); err != nil {
			return err
		}
	}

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
		c.survivors[generation] = len(m.objects[generation])
		if c.survivors[generation] == 0 {
			delete(c.survivors, generation)
		}
	}
	return err
}

// survey counts the objects of the next few generations, and begins again with the oldest once it has reached the floor.
// It must not go through all of them at once: a busy store can fill faster than it is listed, and nothing would ever be deleted.
func (c *Collector) survey(ctx context.Context, m *marks) error {
	counts, listed, end, began := map[int64]int{}, 0, m.floor, time.Now()
	for object, err := range c.cfg.Store.List(ctx, pack.Prefix, pack.Name(c.surveyed, "")) {
		if err != nil {
			return err
		}
		generation := pack.Generation(object.Name)
		if generation == 0 { // it is not ours
			continue
		}
		enough := listed >= listedPerPass || listed > 0 && time.Since(began) > slowPass
		if generation >= m.floor || enough && counts[generation] == 0 {
			end = min(generation, m.floor)
			break
		}
		counts[generation]++
		listed++
	}
	maps.DeleteFunc(c.survivors, func(generation int64, _ int) bool { return c.surveyed <= generation && generation < end })
	for generation, count := range counts {
		if count > len(m.objects[generation]) {
			count = unswept
		}
		c.survivors[generation] = count
	}
	c.surveyed, c.listingDebt = end, listed
	if end == m.floor {
		c.surveyed = 0
	}
	return nil
}

func (c *Collector) sweepGeneration(ctx context.Context, generation int64, needed map[uint64]struct{}) error {
	deletes := store.NewGroup(ctx)
	for object, err := range c.cfg.Store.List(ctx, pack.Name(generation, ""), "") {
		if err != nil {
			return errors.Join(err, deletes.Wait())
		}
		if _, ok := needed[c.markOf(object.Name).hash]; !ok {
			c.deleted.Add(1)
			deletes.Go(func(ctx context.Context) error { return c.cfg.Store.Delete(ctx, object.Name) })
		}
	}
	return deletes.Wait()
}
