// Package partition is what a worker knows of one crawl that it holds.
//
// A Partition turns its frontier into visits, under the crawl's politeness and
// robots.txt, and takes their results back. Visits run elsewhere, on this worker
// or on a borrower, and each belongs to a loan. The Partition is the only writer
// of its crawl, and everything that it has not committed is disposable.
//
// Exactly-once rests on three rules:
//
//   - A URL is on at most one loan at a time, and leaves it only by a result, by
//     the end of its visit, or with the whole loan. A loan that has ended is
//     never heard again.
//   - A result, its links and its records enter the partition in one step.
//   - A Cut is a prefix of those steps, and is committed whole or not at all.
//     After a rejected commit the Partition is thrown away.
//
// Only Open and Cut.Prepare do I/O. Time is an argument.
package partition

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/frontier"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Config is what a Partition needs from its worker. The callbacks must neither
// block nor call the Partition.
type Config struct {
	Store   store.Store
	Pool    *frontier.Pool
	Robots  *RobotsPool
	Agent   *gate.Agent
	NewName func() string // for a new object

	Wake func() // Tend or Lend may have something to do
	Urge func() // somebody is waiting for the next commit
}

// How long requests in flight may go on once a partition is to be given up. A
// user who suspends wants quiet; a hand-over wants nothing fetched twice.
const (
	suspendGrace  = time.Second
	handOverGrace = 8 * time.Second
)

// sieveGrace is how much longer a suspended crawl is held while its links are counted.
const sieveGrace = 5 * time.Second

// A Partition is safe for concurrent use, but makes one Cut at a time.
type Partition struct {
	cfg   Config
	crawl string
	token int64
	lease string // as records name it
	log   *log   // belongs to whoever makes cuts

	demand atomic.Pointer[wire.Demand] // the latest

	mu       sync.Mutex
	frontier *frontier.Frontier
	table    *gate.Table
	queue    queue
	robots   *robotsCache
	local    *loan
	loans    map[string]*loan // to other workers
	reserved int64            // pages on loans; they count against max_pages
	lastID   int64            // of tasks and visits

	version        int64 // of the assignment
	run            bool
	spec           crawl.Spec
	addedSeeds     []string
	addedSeedBytes int
	terms          *Terms
	adopted        int64 // the version of the terms at the last Update
	expected       int64 // the highest version of the assignment that is known to exist

	counts   *wire.Position // uncommitted work included
	changes  changes
	resumed  bool // and has not saved a page since
	unsealed int  // spans

	unrecorded time.Time // when a worker last had no room for a response

	leaving   bool
	successor string
	stopBy    time.Time // when visits must have stopped; zero while the crawl goes on
	closed    bool      // it takes no more results
}

// Open loads the partition of an assignment. A new one costs no I/O.
func Open(ctx context.Context, cfg Config, a *wire.Assignment, clock func() time.Time) (*Partition, error) {
	position := a.Head.GetPosition()
	p := &Partition{
		cfg:     cfg,
		crawl:   a.Crawl,
		token:   a.Head.Token,
		lease:   fmt.Sprintf("%s/%d", a.Head.Partition, a.Head.Token),
		queue:   newQueue(position.GetTries()),
		robots:  newRobotsCache(cfg.Robots),
		local:   newLoan(),
		loans:   map[string]*loan{},
		counts:  &wire.Position{Saved: position.GetSaved(), Failed: position.GetFailed(), Skips: map[string]int64{}},
		resumed: position.GetSequence() > 0 || a.Head.Token > 1,
	}
	p.countSkips(position.GetSkips())
	stored, err := pack.ReadLog(ctx, cfg.Store, position)
	if err != nil {
		return nil, err
	}
	p.log = newLog(stored, a.Head, clock())
	for _, entry := range stored.Entries {
		for _, seed := range entry.Seeds {
			p.addedSeeds, p.addedSeedBytes = append(p.addedSeeds, seed), p.addedSeedBytes+len(seed)
		}
	}
	if err := p.adopt(a); err != nil {
		return nil, err
	}
	if err := p.openFrontier(ctx, stored.Entries); err != nil {
		return nil, err
	}
	for _, entry := range stored.Entries {
		p.robots.restore(entry.Robots)
	}
	p.table = cfg.Agent.Open(p.crawl, p.token, p.policy(), cfg.Wake)
	return p, nil
}

func (p *Partition) openFrontier(ctx context.Context, entries []*wire.LogEntry) (err error) {
	cfg := frontier.Config{Pool: p.cfg.Pool, Store: p.cfg.Store, NewName: p.cfg.NewName, Wake: p.cfg.Wake}
	if p.log.position.GetSequence() > 0 {
		if len(entries) == 0 {
			return fmt.Errorf("head names no log: %w", pack.ErrDamaged)
		}
		checkpoint, changes := frontierOf(entries)
		p.frontier, err = frontier.Open(ctx, cfg, checkpoint, changes)
		return err
	}
	var seeds []crawl.Entry
	for i, seed := range p.spec.Seeds {
		url, err := weburl.Normalize(seed)
		if err != nil {
			return fmt.Errorf("seed %d: %w: %w", i, pack.ErrDamaged, err)
		}
		seeds = append(seeds, crawl.Entry{URL: url, Seed: uint32(i)})
	}
	p.frontier = frontier.New(cfg)
	p.frontier.Seed(seeds)
	return nil
}

// Damaged reports whether err means that the crawl's own stored state is
// broken, so that trying again, here or elsewhere, cannot help.
func Damaged(err error) bool {
	return errors.Is(err, pack.ErrDamaged) || errors.Is(err, frontier.ErrDamaged) || errors.Is(err, store.ErrNotFound)
}

// Update applies a later version of the assignment.
func (p *Partition) Update(now time.Time, a *wire.Assignment) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil
	}
	if err := p.adopt(a); err != nil {
		return err
	}
	p.adopted = p.terms.Version
	p.table.SetPolicy(now, p.policy())
	p.recallAll() // they were made under the old limits, delay and exclusions
	p.review(now)
	p.cfg.Wake()
	return nil
}

func (p *Partition) adopt(a *wire.Assignment) error {
	var spec crawl.Spec
	if err := json.Unmarshal(a.Spec, &spec); err != nil {
		return fmt.Errorf("spec: %w: %w", pack.ErrDamaged, err)
	}
	widened := spec
	widened.Seeds = slices.Concat(spec.Seeds, p.addedSeeds)
	terms, err := newTerms(p.terms.version()+1, p.lease, widened)
	if err != nil {
		return fmt.Errorf("%w: %w", pack.ErrDamaged, err)
	}
	p.version, p.run, p.spec, p.terms = a.Version, a.Run, spec, terms
	return nil
}

func (p *Partition) policy() gate.Policy {
	return gate.Policy{Weight: p.spec.Weight, Connections: p.spec.Politeness.Connections, Delay: p.spec.Politeness.Delay()}
}

// Terms returns the terms under which visits run now.
func (p *Partition) Terms() *Terms {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.terms
}

// HandOver makes the partition wind down, so that a coming Cut releases it to
// successor, or to any worker if that is empty.
func (p *Partition) HandOver(now time.Time, successor string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving, p.successor = true, successor
	p.review(now)
	p.cfg.Wake()
}

// due says how the holding should end, if it should.
func (p *Partition) due() (wire.Ending, string) {
	stats, limits := p.frontier.Stats(), p.spec.Limits
	switch {
	case !p.run, p.leaving && stats.Unsieved > 0: // the next holder finishes the count, and then judges
		return wire.Ending_RELEASE, ""
	case limits.MaxPages != nil && p.counts.Saved >= *limits.MaxPages:
		return wire.Ending_FINISH, crawl.ReasonMaxPages
	case stats.Exhausted:
		return wire.Ending_FINISH, ""
	case limits.MaxFrontier != nil && stats.Pending > *limits.MaxFrontier:
		return wire.Ending_PAUSE, crawl.ReasonMaxFrontier
	case p.leaving:
		return wire.Ending_RELEASE, ""
	}
	return wire.Ending_KEEP, ""
}

// review starts or calls off winding down, and reports whether it is complete.
func (p *Partition) review(now time.Time) (woundDown bool) {
	if p.closed {
		return false
	}
	ending, _ := p.due()
	unsieved := p.urgeSieve(ending)
	if ending == wire.Ending_KEEP {
		if !p.stopBy.IsZero() {
			p.stopBy = time.Time{}
			p.cfg.Wake()
		}
		return false
	}
	if p.stopBy.IsZero() {
		p.stopBy = now.Add(suspendGrace)
		if p.leaving {
			p.stopBy = now.Add(handOverGrace)
		}
		p.recallAll()
	}
	woundDown = ending == wire.Ending_FINISH || p.queue.lent == 0 || !now.Before(p.stopBy)
	if unsieved && !p.leaving {
		// Nobody will sieve after this commit, so its count of URLs has to be whole.
		// Only a user who suspends is waiting for it.
		woundDown = !p.run && !now.Before(p.stopBy.Add(sieveGrace))
	}
	if woundDown {
		p.cfg.Urge()
	}
	return woundDown
}

// urgeSieve reports whether links are unsieved, and hurries them if the crawl is
// ending, or if they could take it past max_frontier.
func (p *Partition) urgeSieve(ending wire.Ending) (unsieved bool) {
	stats, limit := p.frontier.Stats(), p.spec.Limits.MaxFrontier
	if stats.Unsieved > 0 && (ending != wire.Ending_KEEP && !p.leaving || limit != nil && stats.Pending+stats.Unsieved > *limit) {
		p.frontier.Hurry()
	}
	return stats.Unsieved > 0
}

// Chores are what the holder must do after Tend.
type Chores struct {
	Recalled []int64   // visits on this worker that must make no further request
	Next     time.Time // when to call Tend again at the latest; zero if never
	Closed   bool      // results are refused, so visits may as well be aborted
	Visits   int       // running, here or elsewhere
}

// Tend does what time and background work have made due. After an error the
// partition must be closed.
func (p *Partition) Tend(now time.Time) (Chores, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	chores := Chores{Next: p.expireLoans(now)}
	chores.Closed, chores.Visits = p.closed, len(p.queue.turns)
	if p.closed {
		return chores, nil
	}
	if err := p.frontier.Stats().Err; err != nil {
		return chores, err
	}
	p.robots.trim()
	chores.Next = wait.Earliest(chores.Next, p.refresh(now))
	if !p.review(now) && !p.stopBy.IsZero() {
		for _, deadline := range []time.Time{p.stopBy, p.stopBy.Add(sieveGrace)} {
			if deadline.After(now) {
				chores.Next = wait.Earliest(chores.Next, deadline)
			}
		}
	}
	chores.Recalled = p.local.takeRecalled()
	return chores, nil
}

// Close stops the partition from lending and from taking results. Visits that
// are running must still be ended, here by EndVisit; Tend says when they have.
func (p *Partition) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.cfg.Wake()
}

// Free gives up the partition's hosts and memory. It must be the last call,
// and no request may be open.
func (p *Partition) Free(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for id := range p.loans {
		p.endLoan(now, id)
	}
	p.endVisits(now, p.local)
	p.table.Close(now)
	p.frontier.Close()
	p.robots.free()
}

// Demand describes the crawl to the leader. It is nil once the partition is closed.
// It repeats itself rather than wait for a million links to be taken in, since one
// report speaks for all of a worker's crawls.
func (p *Partition) Demand(now time.Time) *wire.Demand {
	if p.mu.TryLock() {
		defer p.mu.Unlock()
		p.demand.Store(p.measureDemand(now))
	}
	return proto.CloneOf(p.demand.Load())
}

// BackgroundTime is how long the frontier has computed by itself. It waits for no lock.
func (p *Partition) BackgroundTime() time.Duration { return p.frontier.BackgroundTime() }

func (p *Partition) measureDemand(now time.Time) *wire.Demand {
	if p.closed {
		return nil
	}
	slots, latency := p.table.Demand(now)
	d := &wire.Demand{
		Crawl: p.crawl, Weight: int32(p.spec.Weight), Slots: slots, LatencyS: latency.Seconds(),
		RestS: p.spec.Politeness.Delay().Seconds(), Pending: p.frontier.Stats().Pending,
	}
	why := crawl.ByPoliteness
	if limit := p.spec.Limits.MaxSlots; limit != nil && slots >= float64(*limit) {
		d.Slots, why = float64(*limit), crawl.ByMaxSlots
	}
	if limit := p.spec.Limits.MaxPages; limit != nil && d.Slots > float64(*limit-p.counts.Saved) {
		d.Slots, why = float64(max(0, *limit-p.counts.Saved)), crawl.ByMaxPages
	}
	if now.Sub(p.unrecorded) < 2*unrecordedBackoff {
		why = crawl.ByDiskFull
	}
	d.Limit = string(cmp.Or(p.throttled(), why))
	return d
}
