package upkeep

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A pass lists so many objects in search of strays, which is one request. It lists more until it has
	// passed what was named before it began, and goes on for as long as 1/worthListing of them are strays.
	listedPerPass, listedAtFirst, worthListing = 1000, 20_000, 8
	// logsPerSecond spreads reads out. All at once, they would take every core
	// of a coordinator for seconds, and every call to the ledger would wait for that.
	logsPerSecond, logsAtOnce = 1000, 100
	logTries, logPause        = 5, 50 * time.Millisecond
	// slowPass is how long a pass may take before the operator is told. It lists for up to twice as long.
	slowPass = 30 * time.Second
	// maxTrails is how many passes may wait for a snapshot of the ledger.
	maxTrails = 1000
)

// A Collector deletes the objects under pack.Prefix that nothing needs.
//
// Each commit names in its head the objects that it adds, so the collector learns of them from the ledger and
// not from the store (holdings.go). A crawl holds them until its log shows that it has let go, and that is read once
// for many commits, seals and repacks. So the work follows the garbage. Listing is only for strays, which no commit has named.
//
// Age alone makes nothing garbage. Each generation raises the floor, below which no commit may name a
// new object. What lies below it and is not held stays garbage. That needs no fence, so any coordinator can collect.
type Collector struct {
	cfg  Config        // without a Term
	pace *rate.Limiter // of reading logs

	busy     sync.Mutex // guards the rest
	trouble  wait.Reminder
	calls    int  // that may be open, if the store allows. Garbage grows with the workers, and so must this
	reader   *int // tells its trails from others
	held     *holdings
	trails   []takenTrail // that held has yet to follow, oldest first
	surveyed string       // the name up to which this round has listed
	unseen   int64        // the newest generation in which commits may have named objects before it began, or zero once that is listed
}

// A takenTrail waits until the ledger cannot be taken back to before it.
type takenTrail struct {
	rules.Trail
	end rules.Mark
}

// NewCollector returns a Collector that does nothing until it is asked to.
func NewCollector(cfg Config) *Collector {
	return &Collector{cfg: cfg, reader: new(int), pace: rate.NewLimiter(logsPerSecond, logsAtOnce)}
}

// Collect makes a pass. It leaves for the next one whatever it cannot do well before ctx's deadline, since a
// collector that seems stuck is replaced by one that knows nothing yet, and would take longer still.
func (c *Collector) Collect(ctx context.Context) error {
	if !c.busy.TryLock() {
		return errors.New("an earlier pass has not ended")
	}
	defer c.busy.Unlock()
	if err := c.cfg.CheckStore(ctx); err != nil {
		return err
	}
	_, epoch := ledger.View2(c.cfg.Ledger, (*rules.Workers).Leader) // before the trail, so that it is not of an earlier one
	trail, err := c.cfg.Ledger.TakeTrail(ctx, c.reader)
	if err != nil {
		return err
	}
	if trail.Afresh { // The ledger may have been restored.
		c.held, c.trails, c.surveyed, c.unseen = newHoldings(), nil, "", trail.Generation
	}
	c.trails = append(c.trails, takenTrail{trail, c.cfg.Ledger.Mark()})
	if err := c.cfg.Ledger.AwaitBackup(ctx, epoch); err != nil {
		return err
	}
	c.followFirmTrails()
	began := time.Now()
	leases, _ := ledger.View2(c.cfg.Ledger, (*rules.Workers).Leases)
	c.calls = len(leases) / 2
	ctx, cancel := withPartOfTime(ctx, 0.75)
	defer cancel()
	reads, cancel := withPartOfTime(ctx, 0.33)
	defer cancel()
	unread := c.readLogs(reads)
	reading := time.Since(began)
	deleted, err := c.deleteGarbage(ctx)
	strays, unlisted := c.deleteStrays(ctx)
	if took := time.Since(began); took > slowPass {
		c.cfg.Log.Info("collecting garbage took long", "took", took.Round(time.Second), "reading", reading.Round(time.Second),
			"deleted", deleted, "strays", strays)
	}
	// After a failure the leader asks another coordinator, which would have to read all logs. So only the loss of all deletes is one.
	if trouble := errors.Join(unread, err, unlisted); trouble != nil && c.trouble.Due() {
		c.cfg.Log.Warn("cannot collect all garbage for now", "error", trouble)
	}
	if deleted > 0 {
		return nil
	}
	return err
}

// followFirmTrails keeps what the collector knows behind the ledger's snapshot before the last, so that every later state finds its objects.
func (c *Collector) followFirmTrails() {
	c.held.changes = 0
	for len(c.trails) > 0 && ledger.Ask(c.cfg.Ledger, (*rules.Backup).IsFirm, c.trails[0].end) {
		c.held.follow(c.trails[0].Trail)
		c.trails = slices.Delete(c.trails, 0, 1)
	}
	if len(c.trails) > maxTrails { // No snapshot can be stored. The next trail is taken afresh.
		c.trails, c.reader = nil, new(int)
	}
}

func withPartOfTime(ctx context.Context, part float64) (context.Context, context.CancelFunc) {
	deadline, ok := ctx.Deadline()
	if !ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, time.Duration(part*float64(time.Until(deadline))))
}

func isDamage(err error) bool { return pack.IsDamage(err) }

func (c *Collector) readLogs(ctx context.Context) error {
	var mu sync.Mutex
	reads := store.NewWideGroup(ctx, c.calls)
	for _, h := range c.held.due() {
		if ctx.Err() != nil {
			break
		}
		reads.Go(func(ctx context.Context) error {
			needed, unknown, err := c.needs(ctx, h.head)
			if h.damaged = isDamage(err); h.damaged {
				needed, unknown = c.recall(ctx, h, needed, unknown)
			}
			mu.Lock()
			defer mu.Unlock()
			if c.held.noteRead(h, needed, unknown); err != nil {
				return fmt.Errorf("the log of crawl %s: %w", h.crawl, err)
			}
			return nil
		})
	}
	return reads.Wait()
}

// needs returns what a head needs. With an error, it may also need anything in the unknown generations.
func (c *Collector) needs(ctx context.Context, head *wire.Head) (needed []string, unknown []generations, err error) {
	if err := c.pace.Wait(ctx); err != nil {
		return nil, allOf(head), err
	}
	// Among thousands of reads from a busy store some always fail.
	log, err := pack.ReadLog(ctx, c.cfg.Store, head.Position)
	for try := 1; err != nil && !isDamage(err) && try < logTries && wait.Sleep(ctx, wait.Backoff(try, logPause, time.Second)); try++ {
		log, err = pack.ReadLog(ctx, c.cfg.Store, head.Position)
	}
	if err == nil {
		needed, err = log.ShelvedObjects(ctx, c.cfg.Store)
	}
	if err != nil {
		return nil, allOf(head), err
	}
	if failpoint.On("collector-forgets-moves") {
		for _, e := range log.Entries {
			e.Moved = nil
		}
	}
	needed = append(needed, log.Objects(head)...)
	for _, shelf := range log.Shelves(head) {
		spans, failure := pack.ReadShelves(ctx, c.cfg.Store, []*wire.Shelf{shelf}, head.Gaps, shelf.Start, shelf.End)
		if failure != nil {
			unknown, err = append(unknown, generations{shelf.OldestGeneration, shelf.NewestGeneration}), failure
		}
		for _, span := range spans {
			needed = pack.AppendObjects(needed, span)
		}
	}
	return needed, unknown, err
}

// recall is for a crawl whose log is damaged. A collector that has followed it leaves a note of what it
// holds, from which a later one learns that. So such a crawl keeps no other's objects. The note is held like them.
func (c *Collector) recall(ctx context.Context, h *holding, needed []string, unknown []generations) ([]string, []generations) {
	last := h.head.Position.Log[len(h.head.Position.Log)-1]
	prefix := fmt.Sprintf("%s-needs-%d-", last.Object, last.Offset)
	if h.unknown == nil {
		if h.head.Holder != "" { // Its next checkpoint will mend it.
			return needed, unknown
		}
		needed = namesOf(h.objects)
		name := prefix + strings.ToLower(rand.Text()[:8])
		if store.Write(ctx, c.cfg.Store, name, pack.AppendChecksum([]byte(strings.Join(needed, "\n")))) != nil {
			return nil, unknown
		}
		return append(needed, name), nil
	}
	for note, err := range c.cfg.Store.List(ctx, prefix, "") {
		if err != nil {
			break
		}
		stored, _ := store.Read(ctx, c.cfg.Store, note.Name)
		if names, ok := pack.CutChecksum(stored); ok {
			return append(strings.Split(string(names), "\n"), note.Name), nil
		}
	}
	return needed, unknown
}

func (c *Collector) deleteGarbage(ctx context.Context) (deleted int, _ error) {
	doomed := c.held.doomed()
	gone, deletes := make([]bool, len(doomed)), store.NewWideGroup(ctx, c.calls)
	for i := 0; i < len(doomed) && ctx.Err() == nil; i++ {
		deletes.Go(func(ctx context.Context) error {
			err := c.cfg.Store.Delete(ctx, doomed[i].name)
			gone[i] = err == nil
			return err
		})
	}
	err := deletes.Wait()
	for i, o := range doomed {
		if gone[i] {
			c.held.forget(o)
			deleted++
		}
	}
	return deleted, errors.Join(err, ctx.Err())
}

// deleteStrays lists the next part of the store, and begins again with the oldest objects once it has reached the newest that it can judge.
func (c *Collector) deleteStrays(ctx context.Context) (strays int, _ error) {
	below, known, deletes, began := c.held.verified(), c.held.isKnown(), store.NewWideGroup(ctx, c.calls), time.Now()
	listed, enough := 0, listedPerPass
	if c.unseen > 0 {
		enough = listedAtFirst
	}
	for object, err := range c.cfg.Store.List(ctx, pack.Prefix, c.surveyed) {
		generation := pack.Generation(object.Name)
		if err != nil || listed >= enough+worthListing*strays || time.Since(began) > 2*slowPass {
			return strays, errors.Join(err, deletes.Wait())
		} else if generation >= below {
			break
		}
		c.surveyed, listed = object.Name, listed+1
		if generation > 0 && c.held.objects[object.Name] == nil && known(generation) { // One without a generation is not ours.
			strays++
			deletes.Go(func(ctx context.Context) error { return c.cfg.Store.Delete(ctx, object.Name) })
		}
	}
	if c.surveyed = ""; below > c.unseen {
		c.unseen = 0
	}
	return strays, deletes.Wait()
}
