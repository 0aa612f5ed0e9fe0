// Package partition is the state of one crawl, on the worker that holds it.
//
// A Partition turns its frontier into visits, under the crawl's politeness and
// robots.txt, and takes their results back. Visits run elsewhere, on this worker
// or on a borrower, and each belongs to a loan. The Partition is the only writer
// of its crawl, and everything that it has not committed is disposable.
//
// Exactly-once rests on three rules:
//
//   - A URL is on at most one loan at a time, and leaves it only by a result, by
//     the end of its visit, or with the whole loan. Reports from a loan that has
//     ended are refused.
//   - A result, its links and its records enter the partition in one step.
//   - A commit is a prefix of those steps, and is accepted whole or not at all.
//     After a rejected commit the Partition is thrown away.
//
// The files follow a URL's way. queue.go and host.go hold it until its host's turn, order.go puts embeds first,
// limits.go, exclusions.go and robots.go check it, lend.go puts it in a visit, loan.go deals with borrowers,
// result.go takes its outcome, and commit.go and log.go make that durable. If its
// request fails, trouble.go and health.go decide whether the URL or its host is at fault.
// Meanwhile depths.go holds deeper links back. If it has scripts, renders.go has a browser find what they load.
//
// Only Open and PendingCommit.Prepare do I/O. Time is an argument.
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
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// Config is what a Partition needs from its worker. The callbacks must neither
// block nor call the Partition.
type Config struct {
	Store    store.Store
	Pool     *frontier.Pool
	Robots   *RobotsPool
	Patterns *crawl.PatternCache
	Agent    *gate.Agent
	NewName  func() string // for a new object

	Wake          func() // Tick or Lend may have something to do
	RequestCommit func() // somebody is waiting for the next commit

	// WebDown reports whether the holder has reason to think that it, or the whole cluster,
	// reaches no site. Meanwhile failures are not held against URLs or hosts. Nil means never.
	WebDown func() bool
	// WebReachedSince reports whether the holder has proof that it has reached the web since then. If
	// not, it sets out to get some. No host is given up without it. Nil means always.
	WebReachedSince func(then time.Time, host string) bool

	// ChargeRecords is told of the records of failures, which stay in memory until they are committed.
	// HasMemory reports whether there is room for more, and otherwise has Wake called once there is. Both may be nil.
	ChargeRecords func(bytes int64)
	HasMemory     func() bool

	// Garbled, unless nil, is told when reads of one object have each brought other bytes.
	Garbled func()

	// MaxVisits returns how many visits the crawl may have, on all workers together, before it begins no more. Nil means any number.
	MaxVisits func() int

	// Renderers returns the addresses of those that are live. If there is none, it reports
	// whether the cluster may have some all the same. Nil means that it has none.
	Renderers func() (live []string, expected bool)
}

// How long open requests may go on once the partition is to leave its holder. A suspension
// must stop them soon. A hand-over waits longer, so that no page is fetched twice.
const (
	suspendGrace  = time.Second
	handOverGrace = 8 * time.Second
)

// sieveGrace is how much longer a suspended crawl is held while its links are counted.
const sieveGrace = 5 * time.Second

// A Partition is safe for concurrent use, but makes one commit at a time.
type Partition struct {
	cfg   Config
	crawl string
	token int64
	lease string // PARTITION/TOKEN, as it is written into records
	log   *log   // not guarded by mu: only the goroutine that commits uses it

	demand atomic.Pointer[wire.Demand] // the latest that Demand measured

	mu         sync.Mutex
	frontier   *frontier.Frontier
	table      *gate.Table
	queue      queue
	history    *history
	embedWait  embedWait
	exclusions exclusions
	trapVote   trapVote
	limits     limits
	embedders  map[string]string // see noteEmbed
	robots     *robotsCache
	cookies    cookies.Jar
	renders    renders
	depths     depths
	local      *loan
	loans      map[string]*loan // to other workers
	reserved   int64            // pages on loans; they count against max_pages
	lastID     int64            // of tasks and visits

	version        int64 // of the assignment
	run            bool
	spec           crawl.Spec
	owner          *wire.Owner
	trusted        trustedHosts
	seedRoutes     crawl.SeedRoutes
	lists          []*wire.SeedListRef
	addedSeeds     []string
	addedSeedBytes int
	terms          *Terms
	updatedTerms   int64 // the version of the terms at the last Update
	expected       int64 // the highest version of the assignment that is known to exist

	counts   *wire.Position // uncommitted work included
	changes  changes
	resumed  bool  // it was taken over from another holder, and has not saved a page since
	spanSize int64 // the bytes that the pool has been charged for the log's spans

	awaitsSealing bool // too many of those are not yet in sealed files

	failureBytes int64 // of the records of failures that are not committed yet

	unrecorded time.Time // until when it counts as waiting for a worker that has room for a response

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
		queue:   newQueue(),
		robots:  newRobotsCache(cfg.Robots),
		local:   newLoan(),
		loans:   map[string]*loan{},
		counts:  &wire.Position{Saved: position.GetSaved(), Failed: position.GetFailed(), Skips: map[string]int64{}},
		resumed: position.GetSequence() > 0 || a.Head.Token > 1,
	}
	p.embedWait.waited = time.Duration(position.GetEmbedWaitMs()) * time.Millisecond
	p.embedWait.committed = p.embedWait.waited
	p.limits = newLimits(clock(), position)
	p.countSkips(position.GetSkips())
	p.counts.Warnings, p.counts.Outside = cloneEach(position.GetWarnings()), cloneEach(position.GetOutside())
	p.counts.NoSeedSaved = position.GetNoSeedSaved() || position.GetSaved() == 0
	stored, err := pack.ReadLog(ctx, cfg.Store, position)
	if err != nil {
		return nil, err
	}
	p.log = newLog(stored, a.Head, clock())
	p.history = newHistory(position.GetTries(), stored.Entries)
	for _, entry := range stored.Entries {
		for _, seed := range entry.Seeds {
			p.addedSeeds, p.addedSeedBytes = append(p.addedSeeds, seed), p.addedSeedBytes+len(seed)
		}
	}
	if err := p.applyAssignment(a); err != nil {
		return nil, err
	}
	if err := p.openFrontier(ctx, stored.Entries); err != nil {
		return nil, err
	}
	for _, entry := range stored.Entries {
		p.robots.restore(entry.Robots)
		p.cookies.Restore(entry.Cookies)
	}
	p.restoreRenders(position, stored.Entries)
	p.restoreHeld(clock(), stored.Entries)
	p.chargeSpans(p.log.spanBytes())
	p.table = cfg.Agent.Open(p.crawl, p.token, p.policy(), cfg.Wake)
	p.table.SetOwner(p.owner)
	p.table.SetIgnoresRobots(!p.obeysRobots())
	return p, nil
}

func (p *Partition) openFrontier(ctx context.Context, entries []*wire.LogEntry) (err error) {
	cfg := frontier.Config{
		Pool: p.cfg.Pool, Tenant: p.owner.GetTenant(), Store: p.cfg.Store, NewName: p.cfg.NewName, Wake: p.cfg.Wake,
		Scope: p.terms.Scope, Lists: p.lists, Garbled: p.cfg.Garbled,
	}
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
	if err := p.applyAssignment(a); err != nil {
		return err
	}
	p.updatedTerms = p.terms.Version
	p.table.SetOwner(p.owner)
	p.table.SetPolicy(now, p.policy())
	p.table.SetIgnoresRobots(!p.obeysRobots())
	if !p.obeysRobots() {
		p.ignoreRobots(now)
	}
	p.rescheduleProbes(now)
	p.applyLimits(now) // It recalls the visits, which were also made under the old delay and exclusions.
	p.checkEnding(now)
	p.cfg.Wake()
	return nil
}

func (p *Partition) applyAssignment(a *wire.Assignment) error {
	var spec crawl.Spec
	if err := json.Unmarshal(a.Spec, &spec); err != nil {
		return fmt.Errorf("spec: %w: %w", pack.ErrDamaged, err)
	}
	widened := spec
	widened.Seeds = slices.Concat(spec.Seeds, p.addedSeeds)
	terms, err := newTerms(p.terms.version()+1, p.lease, widened, len(a.Lists) > 0 || p.addedSeedBytes > maxAddedSeedBytes)
	if err != nil {
		return fmt.Errorf("%w: %w", pack.ErrDamaged, err)
	}
	p.version, p.run, p.spec, p.lists, p.terms = a.Version, a.Run, spec, a.Lists, terms
	p.owner, p.trusted, p.exclusions.steps = a.Owner, newTrustedHosts(spec), stepsPerVisit
	p.seedRoutes = spec.SeedRoutes()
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

// HandOver makes the partition wind down, so that a coming commit releases it to
// successor, or to any worker if that is empty.
func (p *Partition) HandOver(now time.Time, successor string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving, p.successor = true, successor
	p.checkEnding(now)
	p.cfg.Wake()
}

// ending says how the partition should leave its holder, if it should.
func (p *Partition) ending() (wire.Ending, string) {
	stats, limits := p.frontier.Stats(), p.spec.Limits
	switch {
	case !p.run, p.leaving && stats.Unsieved > 0: // the next holder counts those links, and then checks the limits
		return wire.Ending_RELEASE, ""
	case limits.MaxPages != nil && p.counts.Saved >= *limits.MaxPages:
		return wire.Ending_FINISH, crawl.ReasonMaxPages
	case stats.Exhausted && len(p.renders.pages)+len(p.depths.held) == 0:
		return wire.Ending_FINISH, p.finishReason()
	case limits.MaxFrontier != nil && stats.Pending > *limits.MaxFrontier:
		return wire.Ending_PAUSE, crawl.ReasonMaxFrontier
	case p.leaving:
		return wire.Ending_RELEASE, ""
	}
	return wire.Ending_KEEP, ""
}

// checkEnding begins to stop the visits if the partition should leave its holder, or lets them
// go on if it no longer should. It reports whether the last commit may be made now.
func (p *Partition) checkEnding(now time.Time) (stopped bool) {
	if p.closed {
		return false
	}
	ending, _ := p.ending()
	needsSieve := !p.run && p.frontier.Stats().Spilled // to count the held links for suspendHeld
	if ending == wire.Ending_FINISH || ending == wire.Ending_PAUSE || needsSieve && p.depths.bytes > maxHeldBytes {
		p.releaseAllLinks() // so that they are counted
	}
	unsieved := p.hurrySieve(ending)
	if needsSieve && !unsieved {
		_, unsieved = p.countHeld()
	}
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
	stopped = ending == wire.Ending_FINISH || p.queue.lent == 0 || !now.Before(p.stopBy)
	if unsieved && !p.leaving {
		// Nobody will check the remaining links after this commit, so wait until they are
		// counted. Only a suspension has a deadline for that, since its user is waiting.
		stopped = !p.run && !now.Before(p.stopBy.Add(sieveGrace))
	}
	if stopped {
		p.cfg.RequestCommit()
	}
	return stopped
}

// hurrySieve reports whether links are unsieved, and hurries them if the crawl is
// ending, or if they could take it past max_frontier. Those that wait behind
// unread seeds are not worth waiting for, as that can take minutes.
func (p *Partition) hurrySieve(ending wire.Ending) (unsieved bool) {
	stats := p.frontier.Stats()
	if stats.Unsieved > 0 && (ending != wire.Ending_KEEP && !p.leaving || p.frontierRoom() == 0) {
		p.frontier.Hurry()
	}
	return stats.Unsieved > 0 && !stats.Unread
}

// A TickResult is what the holder must do after Tick.
type TickResult struct {
	Recalled  []int64   // visits on this worker that must make no further request
	Cut       []int64   // and those that must cut their open request short too
	Next      time.Time // when to call Tick again at the latest; zero if never
	Closed    bool      // results are refused, so visits may as well be aborted
	Unchecked bool      // CheckExclusions must be called, once
	Visits    int       // running, here or elsewhere
	Renders   []Render  // calls to make, each of which must end in Rendered
}

// Tick does what time and background work have made due. After an error the
// partition must be closed.
func (p *Partition) Tick(now time.Time) (TickResult, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	result := TickResult{Next: p.expireLoans(now)}
	result.Closed, result.Visits = p.closed, len(p.queue.turns)
	if p.closed {
		return result, nil
	}
	if err := p.frontier.Stats().Err; err != nil {
		return result, err
	}
	p.robots.trim()
	result.Next = wait.Earliest(result.Next, p.refresh(now))
	if len(p.renders.pages) > 0 {
		result.Renders, result.Next = p.reviewRenders(now), wait.Earliest(result.Next, now.Add(renderRetry))
	}
	if !p.checkEnding(now) && !p.stopBy.IsZero() {
		for _, deadline := range []time.Time{p.stopBy, p.stopBy.Add(sieveGrace)} {
			if deadline.After(now) {
				result.Next = wait.Earliest(result.Next, deadline)
			}
		}
	}
	result.Recalled, result.Cut = p.local.takeRecalled()
	result.Unchecked = p.exclusions.needsCheck()
	return result, nil
}

// Close stops the partition from lending and from taking results. Visits that
// are running must still be ended, here by EndVisit; Tick says when they have.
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
	p.cfg.Pool.ChargeBeside(p.owner.GetTenant(), -p.renders.charged)
	p.renders.charged = 0
	p.chargeHeld(-p.depths.bytes)
	p.chargeSpans(0)
}

// Demand describes the crawl to the leader. It is nil once the partition is closed.
// If the partition is busy, as it is while it takes in a million links, Demand returns its
// previous answer. Waiting would hold up the worker's one report for all its crawls.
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
	p.frontier.Review()
	slots, latency := p.table.Demand(now)
	d := &wire.Demand{
		Crawl: p.crawl, Owner: p.owner, Weight: int32(p.spec.Weight), Slots: slots, LatencyS: latency.Seconds(),
		RestS: p.spec.Politeness.Delay().Seconds(), Pending: p.frontier.Stats().Pending,
	}
	why := crawl.ByPoliteness
	if limit := p.spec.Limits.MaxSlots; limit != nil && slots >= float64(*limit) {
		d.Slots, why = float64(*limit), crawl.ByMaxSlots
	}
	// Slots that are still in use stay booked, or their requests would be aborted for another crawl's sake.
	if most := float64(max(p.maxVisits(), len(p.queue.turns))); d.Slots > most {
		d.Slots, why = most, crawl.ByCPU
	}
	if limit := p.spec.Limits.MaxPages; limit != nil && d.Slots > float64(*limit-p.counts.Saved) {
		d.Slots, why = float64(max(0, *limit-p.counts.Saved)), crawl.ByMaxPages
	}
	if p.frontierRoom() == 0 {
		why = crawl.ByMaxFrontier
	}
	if p.waitsForHosts(now) {
		why = crawl.ByHost
	}
	if len(p.renders.pages) > 0 && d.Pending == 0 {
		why = crawl.ByRenderer
	}
	if now.Before(p.unrecorded) {
		why = crawl.ByDiskFull
	}
	d.Limit = string(cmp.Or(p.throttled(), why))
	return d
}
