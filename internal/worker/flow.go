package worker

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/bulkhead"
	"github.com/harborlight/fairshare/internal/crash"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxUncaptured is how many of a crawl's responses may wait for the CPU before the
	// crawl stops fetching. A large one counts once more for each uncapturedBytes, up to
	// maxCount times: fetching seconds ahead of the CPU only takes slots and memory from others.
	maxUncaptured   = 48
	uncapturedBytes = 96 << 10
	maxCount        = 8

	// outrunMemory is how long a crawl that was stopped so counts as limited by the CPU.
	outrunMemory = 2 * time.Second
)

// countOf is how many times a response of that size counts towards maxUncaptured.
func countOf(size int64) int32 { return int32(min(1+size/uncapturedBytes, maxCount)) }

// A source is where a flow's visits come from, and their outcomes go back to.
// Its methods are called from many goroutines.
type source interface {
	endVisit(*wire.VisitEnd)
	deliver(captured)
	// uploading is told of an upload that may need d, and done of its end.
	uploading(d time.Duration) (done func())
	// informed reports whether a recall would have been heard of in time.
	informed() bool
	// crashed is told of a panic in the crawl's work.
	crashed(error)
}

// captured is the outcome of one task. Its size is charged to the flow's account,
// and the source gives that back.
type captured struct {
	result  *wire.Result
	records []byte       // if they are small
	spans   []*wire.Span // where they are stored, if not
}

func (c captured) size() int64 { return int64(len(c.records)) + c.found() }

// found is the part of size that is not records.
func (c captured) found() int64 { return int64(len(c.result.Links) + len(c.result.RobotsRules)) }

// A flow runs one crawl's visits on this worker.
type flow struct {
	tenure    *tenure
	ctx       context.Context // ends when outcomes no longer matter; names the crawl in profiles and crashes
	log       *slog.Logger
	crawl     string
	userAgent string
	source    source
	permit    *permit
	patience  time.Duration // how long the only waiting visit may wait for a slot; zero is for ever

	takeover  *takeover // nil unless the crawl's partition was resumed here
	unstarted bool      // the crawl has never made a request; guarded by the slots' lock
	slots     *slotFlow
	account   *bulkhead.Account
	cpu       bulkhead.Queue
	lanes     [sizeClasses]bulkhead.Queue
	searching chan struct{} // a token for the slow page that is being searched
	links     atomic.Int64  // bytes of links that are found and not yet stored

	// wake tells the source's loop that the flow may want a visit, or has run out of work.
	wake             signal
	waiting, running atomic.Int32 // claims
	uncaptured       atomic.Int32
	caughtUp         atomic.Pointer[time.Time] // when uncaptured last fell below its limit
	work             atomic.Int32              // visits, and tasks whose outcome is on its way to the source

	mu     sync.Mutex
	visits map[int64]*visit
	room   chan struct{} // closed when the flow may fetch again; nil if nobody waits
}

func newFlow(ctx context.Context, t *tenure, crawl string, weight int, s source, p *permit) *flow {
	f := &flow{
		tenure:    t,
		ctx:       crash.Label(ctx, crawl),
		log:       t.log.With("crawl", crawl),
		crawl:     crawl,
		userAgent: userAgent(t.cfg.Contact, crawl),
		source:    s,
		permit:    p,
		slots:     t.slots.open(crawl, weight),
		searching: make(chan struct{}, 1),
		wake:      newSignal(),
		visits:    map[int64]*visit{},
	}
	f.account = t.budget.Open(f.resume)
	return f
}

func userAgent(contact, crawl string) string {
	if contact == "" {
		return "fairshare/1.0 crawl/" + crawl
	}
	return "fairshare/1.0 (+" + contact + ") crawl/" + crawl
}

// close aborts the flow's visits and waits for its work to end.
func (f *flow) close() {
	f.abortAll()
	for f.work.Load() > 0 {
		<-f.wake
	}
	f.account.Close()
	f.tenure.slots.close(f.crawl)
}

func (f *flow) finishWork() {
	if f.work.Add(-1) == 0 {
		f.wake.raise()
	}
}

// started and released are called by the slots, under their lock.
func (f *flow) started() {
	if f.unstarted {
		f.unstarted = false
		f.tenure.starts.note(f.crawl)
	}
	f.running.Add(1)
	f.stopWaiting()
}

func (f *flow) released(c *claim) {
	if isClosed(c.granted) {
		f.running.Add(-1)
		if f.maxClaims() > 0 {
			f.wake.raise()
		}
	} else {
		f.stopWaiting()
	}
}

func (f *flow) stopWaiting() {
	f.waiting.Add(-1)
	f.wake.raise()
}

// reserve is how many claims may wait while the flow still asks for more visits.
func (f *flow) reserve() int32 { return f.running.Load() / 16 }

// hungry reports whether the flow wants another visit. Visits that it cannot run
// soon are better left to another worker.
func (f *flow) hungry() bool {
	return f.waiting.Load() <= f.reserve() && f.claimsLeft() > 0 && f.mayFetch()
}

// claimsLeft is how many more claims the flow's grant allows.
func (f *flow) claimsLeft() int32 {
	if limit := f.maxClaims(); limit > 0 {
		return limit - f.running.Load() - f.waiting.Load()
	}
	return math.MaxInt32
}

// maxClaims is 0 for no limit. A crawl that outruns the CPU earns credit for slots each
// time that it is stopped. Spending that in a burst would only stop it again, and
// keep its neighbours waiting meanwhile.
func (f *flow) maxClaims() int32 {
	limit, entitled := f.slots.maxClaims.Load(), f.slots.entitled.Load()
	if entitled > 0 && (limit == 0 || entitled < limit) && f.outrunsCPU() {
		return entitled
	}
	return limit
}

// outrunsCPU reports whether the crawl is stopped for want of the CPU, or lately was.
func (f *flow) outrunsCPU() bool {
	at := f.caughtUp.Load()
	return f.uncaptured.Load() >= maxUncaptured || at != nil && time.Since(*at) < outrunMemory
}

// pressed reports whether the crawl should store what it holds at once.
func (f *flow) pressed() bool { return f.links.Load() > bulkyLinkBytes/2 || f.account.Pressed() }

// release gives back the memory of records, and of links, that have been stored.
func (f *flow) release(records, found int64) {
	f.links.Add(-found)
	f.account.Charge(-records - found)
}

func (f *flow) mayFetch() bool {
	return f.uncaptured.Load() < maxUncaptured && f.account.MayFetch()
}

// awaitRoom returns a channel that is closed when the flow may have room again.
func (f *flow) awaitRoom() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.room == nil {
		f.room = make(chan struct{})
	}
	return f.room
}

func (f *flow) resume() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.room != nil {
		close(f.room)
		f.room = nil
	}
	f.wake.raise()
}

// start runs a visit. It counts as waiting from the moment that start returns.
func (f *flow) start(lent *wire.Visit, terms *partition.Terms) {
	v := &visit{flow: f, lent: lent, terms: terms, recalled: make(chan struct{})}
	v.ctx, v.abort = context.WithCancel(f.permit.context())
	f.work.Add(1)
	f.mu.Lock()
	f.visits[lent.Id] = v
	f.mu.Unlock()
	v.claim = f.tenure.slots.swap(nil, v, lent.Tasks[0])
	go v.run()
}

func (f *flow) forget(v *visit) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.visits, v.lent.Id)
}

// recall lets visits finish the request that they have open, and make no other.
func (f *flow) recall(ids []int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range ids {
		if v := f.visits[id]; v != nil {
			v.recall()
		}
	}
}

func (f *flow) recallAll() { f.eachVisit((*visit).recall) }
func (f *flow) abortAll()  { f.eachVisit(func(v *visit) { v.abort() }) }

func (f *flow) eachVisit(do func(*visit)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, v := range f.visits {
		do(v)
	}
}
