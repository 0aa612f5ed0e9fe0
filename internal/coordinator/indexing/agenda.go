package indexing

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// So many agendas are made at once, and one of each tenant.
	mostPlanners = 16
	planTimeout  = 30 * time.Second
	// mostDue portions are on an agenda. It is made again whenever one of its jobs ends.
	mostDue = 2 * mostJobs
	// mostSegments is where a collection's crawls wait for merging, so that it neither slows searches nor fills the ledger.
	mostSegments = 64
	// An agenda that waits for room, or whose making has failed, is made again after replanAfter.
	replanAfter = 5 * time.Second
)

// A task is a job that is due, or has been given out.
type task struct {
	*wire.SearchJob
	agenda  *agenda
	isLong  bool
	reading int64 // as in wire.SearchWorkRequest
	isOver  bool
}

func (t *task) inputs() (segments []*wire.Segment) {
	for _, in := range t.Merge {
		segments = append(segments, in.Segment)
	}
	return segments
}

// urgency puts merges before all crawls, whose ids grow with time.
func (t *task) urgency() string {
	if t.Portion == nil {
		return "~"
	}
	return t.Portion.Crawl
}

// An agenda is the work on one collection. It belongs to the Dispatcher's lock.
// Its invariant is that no two tasks, due or taken, have a segment or a run of an archive in common.
type agenda struct {
	collection *wire.CollectionRecord
	again      time.Time // when it must be made again; zero if nothing but a change calls for that
	due        []*task   // the most urgent first
	taken      []*task   // given out. One that is over stays until a plan has seen its result in the ledger
	troubles
}

func (a *agenda) start(t *task) {
	a.due, a.taken = slices.DeleteFunc(a.due, func(other *task) bool { return other == t }), append(a.taken, t)
}

func (a *agenda) end(t *task) { t.isOver, a.again = true, time.Now() }

// Plan follows the ledger, and has the agendas made that are out of date. The work lasts until ctx ends.
func (d *Dispatcher) Plan(ctx context.Context) error {
	leases, _ := ledger.View2(d.cfg.Ledger, (*rules.Workers).Leases)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ctx = ctx
	var changed []*wire.CollectionRecord
	changed, d.seen = ledger.Ask2(d.cfg.Ledger, (*rules.Segments).Changed, d.seen)
	for _, c := range changed {
		if d.agendas[c.Id] == nil {
			d.agendas[c.Id] = &agenda{collection: c, troubles: troubles{}}
		}
		d.agendas[c.Id].again = time.Now()
	}
	d.releaseLostLocked(leases)
	d.planLocked()
	return nil
}

func (d *Dispatcher) planLocked() {
	now := time.Now()
	for _, a := range d.agendas { // in a new order each time
		tenant := a.collection.Tenant
		if a.again.IsZero() || a.again.After(now) || d.planners[tenant] || len(d.planners) == mostPlanners || d.ctx == nil {
			continue
		}
		a.taken = slices.DeleteFunc(a.taken, func(t *task) bool { return t.isOver })
		a.again, d.planners[tenant] = time.Time{}, true
		ctx := d.ctx
		d.planning.Go(func() {
			state, err := contain.Value(func() (indexState, error) { return d.read(ctx, a.collection) })
			d.mu.Lock()
			defer d.mu.Unlock()
			delete(d.planners, tenant)
			d.reviseLocked(a, state, err)
			d.dispatchLocked()
			d.planLocked()
		})
	}
}

// An indexState is a collection and its search index at about one moment.
type indexState struct {
	record   *wire.CollectionRecord
	manifest *wire.CollectionManifest
	members  segment.Members
	inputs   []*wire.SearchJob_Input
	portions []*wire.Portion
	isFull   bool
}

// read drops the segments that it finds damaged, and those in which nothing counts. The state is empty if the collection needs no index.
func (d *Dispatcher) read(ctx context.Context, c *wire.CollectionRecord) (s indexState, err error) {
	ctx, cancel := context.WithTimeout(ctx, planTimeout)
	defer cancel()
	now, err := ledger.Ask2(d.cfg.Ledger, (*rules.Collections).Index, c.Id)
	if err != nil || now.Collection.Search == rules.SearchOff {
		return indexState{}, nil
	}
	// Segments come first. Otherwise one could have a crawl that has joined since, and seem to be of no use.
	segments := ledger.Ask(d.cfg.Ledger, (*rules.Segments).Of, c.Id)
	s.record = now.Collection
	s.isFull = ledger.View(d.cfg.Ledger, func(state *rules.State) bool {
		return state.Segments.IsFull(c.Tenant) || state.Segments.FillStore(d.cfg.Ledger.StoreCapacity())
	})
	s.members, err = collection.NewReader(d.index, func(ctx context.Context, damaged string) (_ *wire.CollectionManifest, err error) {
		s.manifest, err = d.cfg.Ledger.LocateCollection(ctx, ledger.Latest.Synced(), c, damaged)
		return s.manifest, err
	}, nil, 0).Members(ctx)
	if err != nil {
		return s, err
	}
	var useless []*wire.Segment
	for _, one := range segments {
		portions, err := segment.Reader{Segment: one, Tables: d.index.Tables(), Cache: d.index.Cache()}.Portions(ctx)
		if _, isDamaged := errors.AsType[*segment.Damaged](err); err != nil && !isDamaged {
			return s, err
		} else if in := s.members.Input(one, portions); len(in.Dead) < len(portions) {
			s.inputs, s.portions = append(s.inputs, in), append(s.portions, portions...)
		} else {
			useless = append(useless, one)
		}
	}
	if len(useless) > 0 {
		err = d.replace(ctx, c.Id, useless, nil)
	}
	return s, err
}

// reviseLocked makes an agenda's due tasks anew, and forgets the agenda if nothing is left to do.
func (d *Dispatcher) reviseLocked(a *agenda, s indexState, err error) {
	a.due = nil
	if err != nil || s.record != nil && d.cfg.StoreIsFull != nil && d.cfg.StoreIsFull() {
		a.replanAt(time.Now().Add(contain.Rest(err, replanAfter)))
	} else if s.record != nil {
		a.addPortions(s)
		a.addMerges(s)
	}
	if a.again.IsZero() && len(a.due)+len(a.taken) == 0 {
		delete(d.agendas, a.collection.Id)
	}
}

func (a *agenda) replanAt(at time.Time) { a.again = wait.Earliest(a.again, at) }

// rests reports whether the work on a crawl, or on merging, must wait after a failure.
func (a *agenda) rests(crawl string) bool {
	until := a.restsUntil(crawl)
	if time.Now().Before(until) {
		a.replanAt(until)
	}
	return time.Now().Before(until)
}

func (a *agenda) addPortions(s indexState) {
	for _, t := range a.taken {
		if t.Portion != nil {
			s.portions = append(s.portions, t.Portion)
		}
	}
	for _, gap := range s.members.Gaps(s.portions) {
		if gap.Unread || gap.Urls > segment.MostURLs && s.record.Search != rules.SearchAlways || a.rests(gap.Crawl) {
			continue
		}
		if s.isFull {
			a.replanAt(time.Now().Add(replanAfter))
			return
		}
		for p := range gap.Portions {
			if len(a.due) == mostDue || segment.Unmerged(s.inputs)+len(a.due)+len(a.taken) >= mostSegments {
				return
			}
			t := &task{SearchJob: &wire.SearchJob{Tenant: s.record.Tenant, Portion: p, Manifest: s.manifest}, agenda: a, reading: -1}
			t.Careful, t.Skip = a.precautions(p)
			a.due = append(a.due, t)
		}
	}
}

func (a *agenda) addMerges(s indexState) {
	busy := slices.ContainsFunc(slices.Concat(a.due, a.taken), func(t *task) bool { return t.Portion != nil })
	for _, t := range a.taken {
		for _, taken := range t.inputs() {
			s.inputs = slices.DeleteFunc(s.inputs, func(in *wire.SearchJob_Input) bool { return in.Segment.Name == taken.Name })
		}
	}
	merges, again := segment.Due(time.Now(), s.inputs, busy)
	if a.replanAt(again); len(merges) == 0 || a.rests("") {
		return
	}
	for _, m := range slices.Backward(merges) {
		a.due = slices.Insert(a.due, 0, &task{SearchJob: &wire.SearchJob{Tenant: s.record.Tenant, Merge: m}, agenda: a, isLong: m.Bytes() > longBytes, reading: -1})
	}
}
