package partition

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// A bench is one crawl's partition with a real frontier and gate, on simulated
// time. It plays the worker and the ledger. A page's record is its URL on a line.
type bench struct {
	t      testing.TB
	now    time.Time
	store  *storetest.Store
	pool   *frontier.Pool
	memory *memory.Tree
	gate   *gate.Gate
	agent  *gate.Agent
	names  atomic.Int64 // the frontier takes them in the background
	woken  atomic.Bool

	spec        crawl.Spec
	lists       []*wire.SeedListRef
	version     int64
	head        *wire.Head
	ending      *wire.Commit
	unconcluded *wire.Position // the head's, if a change had overtaken the ending
	p           *Partition
	assigned    func() *wire.Assignment // unless nil, it takes the place of spec, lists and version

	readAgain  int // pages
	rereadJobs int
	wentWrong  map[string]int64 // the URLs whose records need a retry, and the seeds that led there

	// site answers a request. The default serves no links, and no robots.txt.
	site    func(*wire.Task) *wire.Result
	webDown bool
	halted  bool

	samplesAtOnce bool

	stalled time.Duration
	cut     func() bool // of the route, whether or not it has been noticed
	// renderer answers a job, or returns nil as if the call had failed. Without it the cluster has none.
	renderer      func(*wire.RenderJob) *wire.RenderReply
	rendererWorks func() bool // says whether a control is answered. Without it none is
}

func newBench(t testing.TB, configure func(*crawl.Spec)) *bench {
	b := &bench{t: t, now: time.Unix(1e9, 0), store: storetest.New(), spec: crawl.DefaultSpec(), head: &wire.Head{Partition: "p"}}
	b.site = func(*wire.Task) *wire.Result { return &wire.Result{} }
	b.gate = gate.New(b.now, 1, nil, time.Time{})
	b.spec.Seeds = []string{"http://h0.test/0"}
	configure(&b.spec)
	b.setMemory(64 << 20)
	b.takeOver()
	t.Cleanup(func() { b.p.Free(b.now) })
	return b
}

// setMemory gives the next holder a worker on which its frontier may have half of so many bytes, and so may its state.
func (b *bench) setMemory(bytes int64) {
	b.memory = memory.NewTree(bytes / 2 * 3)
	pool, err := frontier.NewPool(b.t.TempDir(), b.memory.Ceiling(), func() {})
	if err != nil {
		b.t.Fatal(err)
	}
	b.pool = pool
	b.t.Cleanup(func() {
		b.p.frontier.Close()
		pool.Close()
	})
}

// hoard has many crawls of a tenant fill the worker with their state. The bench's crawl has no tenant.
func (b *bench) hoard(tenant string) (release func()) {
	var charges []*memory.Charge
	for range 100 {
		charges = append(charges, b.memory.Open(tenant, nil).Charge(memory.State, b.memory.Ceiling()/99))
	}
	return func() { memory.ReleaseAll(charges) }
}

func (b *bench) newName() string {
	return pack.Name(b.names.Add(1), "object"+strings.TrimPrefix(b.head.Partition, "p"))
}

func (b *bench) assignment() *wire.Assignment {
	if b.assigned != nil {
		return b.assigned()
	}
	spec, _ := json.Marshal(b.spec)
	b.version++
	return &wire.Assignment{Crawl: "c", Version: b.version, Spec: spec, Run: true, Head: b.head, Lists: b.lists}
}

func (b *bench) open() (*Partition, error) {
	cfg := Config{LooseMailBytes: 1000, Store: b.store, Pool: b.pool, Memory: b.memory.Open("", func() { b.woken.Store(true) }), Patterns: crawl.NewPatternCache(1 << 20), Agent: b.agent,
		NewName: b.newName, Wake: func() { b.woken.Store(true) }, RequestCommit: func() {}}
	cfg.WebReachedSince = func(time.Time, string) bool { return b.cut == nil || !b.cut() }
	cfg.SamplesAtOnce = b.samplesAtOnce
	cfg.Halted = func() bool { return b.halted }
	cfg.Stalled = func() time.Duration { return b.stalled }
	cfg.WebDown = func() bool { return b.webDown }
	cfg.Renderers = func() (live []string, expected bool) {
		if b.renderer != nil {
			live = []string{"r0"}
		}
		return live, false
	}
	return Open(b.t.Context(), cfg, b.assignment(), func() time.Time { return b.now })
}

// takeOver loses whatever is uncommitted, and loads the partition under a new lease.
func (b *bench) takeOver() {
	if b.p != nil {
		b.p.Free(b.now)
		b.gate.Leave(b.now, fmt.Sprint(b.head.Token))
	}
	b.head.Token++
	b.woken.Store(true)
	b.gate.Join(b.now, fmt.Sprint(b.head.Token))
	b.agent = gate.NewAgent(fmt.Sprint(b.head.Token), func() {})
	var err error
	if b.p, err = b.open(); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) advance(d time.Duration) {
	b.now = b.now.Add(d)
	result, err := b.p.Tick(b.now)
	if result.Unchecked {
		b.p.CheckExclusions(func() time.Time { return b.now }, crawl.Matcher{Cache: b.p.cfg.Patterns}, func() bool { return true })
	}
	if err != nil {
		b.t.Fatal(err)
	}
	if result.Reread != nil {
		b.reread(result.Reread)
	}
	for _, call := range result.Renders {
		var reply *wire.RenderReply
		if call.Page != nil {
			reply = b.renderer(proto.CloneOf(call))
		} else if b.rendererWorks != nil && b.rendererWorks() {
			reply = &wire.RenderReply{}
		}
		b.p.Rendered(b.now, call, reply)
	}
	b.agent.Tick(b.now)
	b.gate.Tick(b.now)
	b.agent.Deliver(b.now, b.gate.Handle(b.now, b.agent.Request(b.now, 1)))
}

func (b *bench) fetch(task *wire.Task) (result *wire.Result, record []byte) {
	result = b.site(task)
	result.Task = task.Id
	if result.Outcome == wire.Outcome_CAPTURED && result.Redirect == nil && !task.Unsaved {
		record = []byte("\npage " + task.Url + "\n")
	}
	return result, record
}

// visit runs one local visit, if there is one.
func (b *bench) visit() bool {
	v, _, _ := b.p.Lend(b.now)
	if v != nil {
		b.run(v)
	}
	return v != nil
}

func (b *bench) run(v *wire.Visit) {
	b.p.EndVisit(b.now, &wire.VisitEnd{Visit: v.Id, Tried: int32(len(v.Tasks)), LatencyNs: int64(time.Millisecond)})
	for _, task := range v.Tasks {
		result, record := b.fetch(task)
		b.p.Deliver(b.now, result, pack.Run{Records: record}, nil)
	}
}

func (b *bench) commit() {
	pending := b.p.BeginCommit(b.now)
	if pending == nil {
		return
	}
	w := pack.NewWriter(b.newName())
	if err := pending.Prepare(b.t.Context()); err != nil {
		b.t.Fatal(err)
	}
	commit := pending.Write(w)
	if err := w.Upload(b.t.Context(), b.store); err != nil {
		b.t.Fatal(err)
	}
	if commit.Position != nil {
		b.head.Position, b.head.SealedBytes = commit.Position, max(b.head.SealedBytes, commit.SealedBytes)
	}
	if pending.Ends() {
		b.ending, b.unconcluded = commit, b.head.Position
		b.head.Position = b.head.Position.Concluded(commit.Conclusion)
		if commit.Ending == wire.Ending_FINISH { // Tests read the warnings as users see them.
			b.head.Position = proto.CloneOf(b.head.Position)
			b.head.Position.Warnings = b.head.Position.LastWarnings()
		}
	}
	b.p.Committed(b.now, pending, &wire.CommitResult{SealedBytes: b.head.SealedBytes, Gaps: b.head.Gaps})
}

// runToEnd makes local visits and commits until the holding ends.
func (b *bench) runToEnd() {
	for range 100_000 {
		b.advance(100 * time.Millisecond)
		b.visit()
		if b.commit(); b.ending != nil {
			return
		}
	}
	b.t.Fatalf("the crawl does not end: %v", b.head.Position)
}

// archived counts the committed records of each URL but robots.txt.
func (b *bench) archived() map[string]int {
	pages := b.records()
	maps.DeleteFunc(pages, func(url string, _ int) bool { return strings.HasSuffix(url, robotsPath) })
	return pages
}

func (b *bench) records() map[string]int {
	log, err := pack.ReadLog(b.t.Context(), b.store, b.head.Position)
	if err != nil {
		b.t.Fatal(err)
	}
	pages := map[string]int{}
	for _, span := range log.Unsealed(nil) {
		data, err := pack.Read(b.t.Context(), b.store, span.Ref)
		if err != nil {
			b.t.Fatal(err)
		}
		for line := range strings.Lines(string(data)) {
			if url, ok := strings.CutPrefix(strings.TrimSpace(line), "page "); ok {
				pages[url]++
			}
		}
	}
	return pages
}

func linking(hop crawl.Hop, urls ...string) *wire.Result {
	var links crawl.LinksBuilder
	for _, url := range urls {
		links.Add([]byte(url), hop)
	}
	return &wire.Result{Links: links.Links()}
}

// tree is a site of numbered pages over some hosts. Each links to three children and to the root.
func tree(pages, hosts int) func(*wire.Task) *wire.Result {
	return func(task *wire.Task) *wire.Result {
		var host, n int
		if _, err := fmt.Sscanf(task.Url, "http://h%d.test/%d", &host, &n); err != nil {
			return &wire.Result{}
		}
		urls := []string{"http://h0.test/0"}
		for child := 3*n + 1; child <= 3*n+3 && child < pages; child++ {
			urls = append(urls, fmt.Sprintf("http://h%d.test/%d", child%hosts, child))
		}
		return linking(crawl.HopLink, urls...)
	}
}
