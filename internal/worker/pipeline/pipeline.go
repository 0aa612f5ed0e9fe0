// Package pipeline turns one crawl's visits into WARC records and links.
//
// A visit is a few URLs of one host, to be fetched one after the other. Each URL goes
// through four stages:
//
//  1. It waits for the host's rest to pass and for memory, and takes a slot (visit.go, slots.go).
//     If there is none for its crawl, the visit ends, so that its host can be used elsewhere.
//  2. It is fetched. The slot is free again at the last byte.
//  3. The response waits for its crawl's turn at the CPU, and is then written as records
//     and searched for links (capture.go). A costly one takes many short turns (slow.go).
//     If the crawl is deduplicated, the URL is first looked up in its base (earlier.go).
//  4. The [Page] goes to the pipeline's [Sink], once its response is known to be its own (doubt.go).
//
// A worker has one [Pipeline] for each crawl that it fetches for, and they share one
// [Resources]. Every resource is bounded and divided among the crawls, so a crawl that
// takes too much of one stops its own fetching and no other's.
//
// A pipeline knows nothing of leases, loans or the ledger. Whoever made it decides which
// visits it runs and whether requests are allowed, and stores what comes out.
package pipeline

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/share"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/signin"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

// A Sink takes what a pipeline produces. Its methods are called from many goroutines.
type Sink interface {
	// Deliver takes the outcome of one URL. It may come before or after its visit's end.
	Deliver(Page)
	// EndVisit is called once for each visit, when it has no request open and will make no more.
	EndVisit(*wire.VisitEnd)
	// Upload stores the records of a page that is too large for memory, before it is delivered.
	// It may fail only if the page no longer matters.
	Upload(ctx context.Context, records io.ReaderAt, checksums *pack.Splitter) ([]*wire.Span, error)
	// Crashed is told of a panic in the crawl's work.
	Crashed(error)
}

// A Page is the outcome of one URL. If that is a failure, it has no records.
type Page struct {
	Result   *wire.Result
	pack.Run              // its records, if they are small
	Spans    []*wire.Span // where Sink.Upload has stored them, if they are not

	// The sink releases each charge when it no longer holds that part in memory.
	RecordsCharge, LinksCharge *memory.Charge
}

// LinkBytes is the size of what was found in the response: links, or the rules of a robots.txt.
func (p Page) LinkBytes() (bytes int64) {
	for _, left := range p.Result.Leftovers {
		bytes += int64(len(left.Page.Url)) + Page{Result: left.Found}.LinkBytes()
	}
	return bytes + int64(len(p.Result.Links)+len(p.Result.TooDeep)+len(p.Result.Names)+len(p.Result.Sketch)+len(p.Result.RobotsRules)+len(p.Result.Redirect.GetRecords())+len(p.Result.Held.GetRecords())+cookies.List(p.Result.Cookies).Size())
}

// Options describe the crawl of one pipeline. None of the functions may block, except FailureCounts.
type Options struct {
	Crawl    string
	Part     int    // its number, if the crawl is divided
	Tenant   string // empty for the operator
	Weight   int
	Borrowed bool // another worker holds the crawl
	Log      *slog.Logger
	Sink     Sink

	// MayRequest is asked before each request. If it says no, the visit ends.
	MayRequest func() bool
	// Stuck is as in fetch.Request. It may be nil.
	Stuck func(url string)
	// Wake is called when the pipeline may want another visit, or has become idle.
	Wake func()
	// FirstRequest, unless nil, is called before the pipeline's first request.
	FirstRequest func()
	// FailureCounts, unless nil, is asked after a request has failed. If it says that the fault
	// is this worker's, the visit ends as if that request had never been made.
	FailureCounts func(context.Context) bool
}

func (o *Options) partition() wire.PartitionID {
	if o.Part > 0 {
		return wire.PartID(o.Crawl, o.Part)
	}
	return wire.FirstPartition(o.Crawl)
}

// A Pipeline runs one crawl's visits on this worker. It is safe for concurrent use.
type Pipeline struct {
	ctx       context.Context // ends when pages no longer matter
	opts      Options
	shared    *Resources
	userAgent string // unless the crawl has its own
	listed    listedCrawls

	// These are the crawl's parts of the shared resources.
	flow      *share.Flow
	memory    *memory.Account
	cpu       bulkhead.Queue
	matching  bulkhead.Queue
	workspace [sizeClasses]bulkhead.Queue
	prepared  atomic.Pointer[signin.Session]
	standIns  *memory.Charge // for those of prepared

	backlog      backlog
	verdicts     verdicts
	redials      redials
	searching    chan struct{} // holds a token for each slow page that is searched for links
	uploading    atomic.Int64  // what is charged for large pages on their way to the store
	unread       atomic.Int64  // and for responses that wait for the CPU
	firstRequest sync.Once
	known        atomic.Pointer[collection.Known]
	unreadAt     atomic.Int64   // when that last failed to find an original, in Unix nanoseconds
	earlier      sync.Map       // of *archive.Earlier, by crawl
	work         atomic.Int32   // visits, and pages on their way to the sink
	idle         wait.Signal    // work has fallen to zero
	resumed      wait.Broadcast // the crawl may fetch again

	mu           sync.Mutex
	visits       map[int64]*visit
	standInBytes int64

	shortSince atomic.Pointer[time.Time] // of memory; nil if it had some at the last look
}

// New returns a pipeline without visits, which the caller must close. Once ctx has ended,
// responses are dropped and not delivered. Its pprof labels are put on the work on pages.
func New(ctx context.Context, shared *Resources, opts Options) *Pipeline {
	p := &Pipeline{
		ctx:       ctx,
		opts:      opts,
		shared:    shared,
		userAgent: UserAgent(shared.cfg.Contact, opts.Crawl),
		searching: make(chan struct{}, shared.searches),
		idle:      wait.NewSignal(),
		visits:    map[int64]*visit{},
	}
	p.openFlow()
	p.cpu.Tenant, p.cpu.Meter = opts.Tenant, shared.Brake.Open(opts.Tenant)
	for class := range p.workspace {
		p.workspace[class].Tenant = opts.Tenant
	}
	p.memory = shared.Memory.Open(opts.Tenant, p.resume)
	p.standIns = p.memory.Charge(memory.State, 0)
	return p
}

// UserAgent is what a crawl calls itself by default.
func UserAgent(contact, crawl string) string {
	if contact == "" {
		return "fairshare/1.0 crawl/" + crawl
	}
	return "fairshare/1.0 (+" + contact + ") crawl/" + crawl
}

// Start runs a visit in the background. When ctx ends, its open request is cut short.
func (p *Pipeline) Start(ctx context.Context, lent *wire.Visit, terms *partition.Terms) {
	v := &visit{lent: lent, terms: terms, cookies: lent.Cookies, recalled: make(chan struct{})}
	v.ctx, v.abort = context.WithCancel(ctx)
	p.work.Add(1)
	p.mu.Lock()
	p.visits[lent.Id] = v
	p.mu.Unlock()
	p.forgetRedial(v)
	p.swapSlot(v, lent.Tasks[0]) // before Start returns, so that VisitsWanted counts it
	go p.run(v)
}

// Recall lets some visits finish the request that they have open, and make no other.
func (p *Pipeline) Recall(ids []int64) { p.theseVisits(ids, (*visit).recallLocked) }

// Abort ends some visits, and cuts their open requests short.
func (p *Pipeline) Abort(ids []int64) { p.theseVisits(ids, func(v *visit) { v.abort() }) }

func (p *Pipeline) theseVisits(ids []int64, do func(*visit)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range ids {
		if v := p.visits[id]; v != nil {
			do(v)
		}
	}
}

// RecallAll is Recall for every visit that is running.
func (p *Pipeline) RecallAll() { p.eachVisit((*visit).recallLocked) }

// AbortAll ends every visit that is running, and cuts open requests short.
func (p *Pipeline) AbortAll() { p.eachVisit(func(v *visit) { v.abort() }) }

func (p *Pipeline) eachVisit(do func(*visit)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range p.visits {
		do(v)
	}
}

// Close aborts the visits, waits until the sink has had its last call, and gives back
// the crawl's resources, including the memory of the pages that the sink still holds.
func (p *Pipeline) Close() {
	p.AbortAll()
	for !p.Idle() {
		<-p.idle
	}
	p.memory.Close()
	p.Meter().Close()
	p.closeFlow()
}

// Visits returns how many are running.
func (p *Pipeline) Visits() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.visits)
}

// Idle reports whether every visit has ended and every page has been delivered.
func (p *Pipeline) Idle() bool { return p.work.Load() == 0 }

func (p *Pipeline) finishWork() {
	if p.work.Add(-1) == 0 {
		p.shedStandIns()
		p.idle.Raise()
		p.opts.Wake()
	}
}

// ShouldFlush reports whether the sink should store its pages at once, because their
// memory will soon stop the crawl. Responses that wait for the CPU do not count, since no commit would free those.
func (p *Pipeline) ShouldFlush() bool {
	return p.memory.Used(memory.Links) > maxLinkBytes*3/4 || p.memory.NearLimit(min(p.uploading.Load()+p.unread.Load(), memory.MaxPagesBytes/4))
}

// Reserve charges the crawl for records that its sink has made itself.
func (p *Pipeline) Reserve(size int64) *memory.Charge { return p.memory.Charge(memory.Records, size) }

// Account returns the crawl's account of this worker's memory, which is closed with the pipeline.
func (p *Pipeline) Account() *memory.Account { return p.memory }

// HasMemory reports whether the crawl has room for more records. If not, Options.Wake is called once it has.
func (p *Pipeline) HasMemory() bool {
	has := p.memory.MayFetch()
	if wasShort := p.shortSince.Load() != nil; has && wasShort {
		p.shortSince.Store(nil)
	} else if !has && !wasShort {
		p.shortSince.Store(new(time.Now()))
	}
	return has
}

// IsStarved reports whether the crawl has had no room for a single page, for as long as it takes an outage to count.
func (p *Pipeline) IsStarved() bool {
	since := p.shortSince.Load()
	return since != nil && time.Since(*since) > timing.WellBelow && !p.HasMemory()
}

// Limit returns the resource of this worker, other than slots, that holds the crawl
// back. It is empty if there is none.
func (p *Pipeline) Limit() crawl.Bottleneck {
	switch {
	case p.shared.disk.Delays(p.opts.Crawl):
		return crawl.ByDisk
	case p.backlog.recentlyFull(), p.Meter().Held():
		return crawl.ByCPU
	case !p.memory.MayFetch():
		return crawl.ByMemory
	}
	return ""
}

// CPUTime returns how long the work on the crawl's pages has run.
func (p *Pipeline) CPUTime() time.Duration { return p.cpu.Spent() }

// Meter returns the crawl's meter at the worker's brake, which is closed with the pipeline.
func (p *Pipeline) Meter() *bulkhead.Meter { return p.cpu.Meter }

// hasRoom reports whether the later stages can take another response. If they cannot,
// resume is called once they can.
func (p *Pipeline) hasRoom() bool { return !p.backlog.holdsBack(p.countVisits) && p.HasMemory() }

func (p *Pipeline) countVisits() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.visits)
}

func (p *Pipeline) resume() {
	p.resumed.Fire()
	p.opts.Wake()
}
