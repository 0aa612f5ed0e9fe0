package partition

import (
	"cmp"
	"encoding/json"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

var dividedSeedsFlag = flag.Uint64("divided.seeds", 0, "how many seeds each test of divided crawls runs")

func dividedSeeds() uint64 {
	if long.Wanted() {
		return cmp.Or(*dividedSeedsFlag, 60)
	}
	return cmp.Or(*dividedSeedsFlag, 12)
}

// A dividedBench is one crawl with a real root and real parts, or with one ordinary partition if it has no parts.
// It must run in a bubble. Rereadings and renderers see no more of the archive than their jobs promise.
type dividedBench struct {
	t      *testing.T
	random *rand.Rand
	store  *storetest.Store
	parts  []*partBench
	root   *Root      // nil if the crawl is not divided
	head   *wire.Head // that users see
	ending *wire.Commit

	spec                  crawl.Spec
	lists                 []*wire.SeedListRef
	version, limitVersion int64
	reports               int64
	spans                 map[string][]string // the pages in each that has been read

	site        func(b *bench, terms *Terms, task *wire.Task) *wire.Result
	renderer    func(terms *Terms, job *wire.RenderJob, archived map[string]int) *wire.RenderReply
	crashes     bool
	splits      int // that are still to be ordered
	memoryBytes int64
}

type partBench struct {
	*bench
	results []func() // that are on their way
}

func newDividedBench(t *testing.T, random *rand.Rand, parts int, configure func(*crawl.Spec)) *dividedBench {
	d := &dividedBench{t: t, random: random, store: storetest.New(), spec: crawl.DefaultSpec(), version: 1, memoryBytes: 64 << 20, spans: map[string][]string{}}
	configure(&d.spec)
	d.head = &wire.Head{Partition: "c", Divided: parts > 0}
	heads, secret := []*wire.Head{d.head}, make([]byte, 16)
	for i := range secret {
		secret[i] = byte(random.Uint32())
	}
	if parts > 0 {
		heads = nil
	}
	for i := range parts {
		buckets := &wire.Buckets{First: int32(i * wire.AllBuckets / parts), End: int32((i + 1) * wire.AllBuckets / parts), Secret: secret}
		heads = append(heads, &wire.Head{Partition: string(wire.PartID("c", i+1)), Buckets: buckets})
	}
	for _, head := range heads {
		d.addPart(head)
	}
	return d
}

func (d *dividedBench) addPart(head *wire.Head) *partBench {
	b := &bench{t: d.t, now: time.Now(), store: d.store, head: head, gate: gate.New(time.Now(), 1, nil, time.Time{})}
	b.assigned, b.renderer = func() *wire.Assignment { return d.assignment(b.head) }, func(*wire.RenderJob) *wire.RenderReply { return nil }
	d.parts = append(d.parts, &partBench{bench: b})
	return d.parts[len(d.parts)-1]
}

func (d *dividedBench) open(part *partBench) {
	part.setMemory(d.memoryBytes)
	part.takeOver()
	d.t.Cleanup(func() { part.p.Free(part.now) })
}

// split does to a released partition what the ledger does.
func (d *dividedBench) split(b *partBench) {
	at := proto.CloneOf(b.head.Position)
	if at.Added = nil; d.root == nil {
		d.head.Divided = true
		b.head = &wire.Head{Partition: "c.1", Token: b.head.Token, Position: at, SealedBytes: at.ArchiveBytes, Buckets: &wire.Buckets{End: wire.AllBuckets}}
	}
	all := b.head.Buckets
	at = proto.CloneOf(at)
	at.Saved, at.Failed, at.Discovered, at.LinkedFiles, at.Tiles, at.SlotUs, at.BrowserUs = 0, 0, 0, 0, 0, 0, 0
	at.Skips, at.Warnings, at.Unfinished, at.Outside, at.LeftOut, at.Shallower = nil, nil, nil, nil, nil, nil
	b.head.Buckets = &wire.Buckets{First: all.First, End: (all.First + all.End) / 2}
	d.open(d.addPart(&wire.Head{
		Partition: string(wire.PartID("c", len(d.parts)+1)), Token: b.head.Token, Position: at, SealedBytes: at.ArchiveBytes,
		Buckets: &wire.Buckets{First: b.head.Buckets.End, End: all.End},
	}))
	b.ending, b.results = nil, nil
	if b.takeOver(); d.root == nil {
		d.takeOverRoot()
	}
}

func (d *dividedBench) assignment(head *wire.Head) *wire.Assignment {
	spec, _ := json.Marshal(d.spec)
	a := &wire.Assignment{Crawl: head.Partition, Version: d.version, LimitVersion: d.limitVersion, Spec: spec, Run: true, Head: head, Lists: d.lists}
	for _, part := range d.parts {
		if d.head.Divided {
			a.Parts = append(a.Parts, &wire.PartRange{Partition: part.head.Partition, Buckets: part.head.Buckets})
		}
	}
	return a
}

func (d *dividedBench) addSeeds(seeds ...string) {
	b := &bench{t: d.t, store: d.store, lists: d.lists}
	b.addSeeds(seeds...)
	d.lists = b.lists
}

func (d *dividedBench) start() {
	for _, part := range d.parts {
		d.open(part)
	}
	d.takeOverRoot()
}

func (d *dividedBench) takeOverRoot() {
	if !d.head.Divided {
		return
	}
	var err error
	if d.root, err = OpenRoot(d.t.Context(), d.store, d.assignment(d.head), time.Now); err != nil {
		d.t.Fatal(err)
	}
}

// change gives every holder the present settings.
func (d *dividedBench) change() {
	d.version++
	for _, part := range d.parts {
		if err := part.p.Update(part.now, d.assignment(part.head)); err != nil {
			d.t.Fatal(err)
		}
	}
	if d.root != nil {
		if err := d.root.Update(time.Now(), d.assignment(d.head)); err != nil {
			d.t.Fatal(err)
		}
	}
}

// run goes on until the crawl ends, or until stop says so.
func (d *dividedBench) run(stop func() bool) {
	for step := 0; d.ending == nil && (stop == nil || !stop()); step++ {
		if step == 30_000 {
			for _, part := range d.parts {
				if d.t.Logf("%+v", part.p.frontier.Stats()); d.root != nil {
					d.t.Logf("%v, %v, %d renders", part.p.Report(part.now).Status, part.p.others, part.p.intake.renders.Len())
				}
			}
			d.t.Fatalf("the crawl does not end: %v", d.head.Position)
		}
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
		for _, part := range d.parts {
			d.step(part)
		}
		switch n := d.random.IntN(200); {
		case d.root == nil:
			d.ending = d.parts[0].ending
		case n == 0 && d.crashes:
			d.takeOverRoot()
		case n < 60:
			d.commitRoot()
		}
	}
}

func (d *dividedBench) step(b *partBench) {
	b.now = time.Now()
	d.tick(b)
	if v, terms, _ := b.p.Lend(b.now); v != nil {
		d.visit(b, v, terms)
	}
	if len(b.results) > 0 && d.random.IntN(4) > 0 {
		i := d.random.IntN(len(b.results))
		for _, deliver := range b.results[i:] {
			deliver()
		}
		b.results = b.results[:i]
	}
	switch n := d.random.IntN(300); {
	case n == 0 && d.crashes:
		b.takeOver()
		b.results = nil
	case n < 90:
		if b.commit(); b.ending.GetEnding() == wire.Ending_RELEASE {
			d.split(b)
		} else if b.ending != nil && d.root != nil {
			d.t.Fatalf("a part has ended: %v", b.ending)
		}
	case n < 110 && d.splits > 0 && b.p.Demand(b.now).GetDivisible():
		d.splits--
		b.p.HandOver(b.now, "")
	}
	if d.root != nil && d.random.IntN(2) == 0 {
		d.callRoot(b)
	}
}

func (d *dividedBench) tick(b *partBench) {
	result, err := b.p.Tick(b.now)
	if err != nil {
		d.t.Fatal(err)
	}
	if result.Unchecked {
		b.p.CheckExclusions(time.Now, crawl.Matcher{Cache: b.p.cfg.Patterns}, func() bool { return true })
	}
	if result.Reread != nil {
		d.reread(b, result.Reread)
	}
	for _, job := range result.Renders {
		b.p.Rendered(b.now, job, d.renderer(b.p.Terms(), proto.CloneOf(job), d.records(0, job.ArchiveBytes)))
	}
	b.agent.Tick(b.now)
	b.gate.Tick(b.now)
	b.agent.Deliver(b.now, b.gate.Handle(b.now, b.agent.Request(b.now, 1)))
}

func (d *dividedBench) reread(b *partBench, job *Rereading) {
	defer job.End(b.now, nil)
	if len(job.Pages) == 0 {
		var pages []crawl.Entry
		for _, record := range slices.Sorted(maps.Keys(d.records(job.From, job.Until))) {
			pages = append(pages, crawl.Entry{URL: strings.TrimSuffix(record, " redirects")})
		}
		job.Listed(b.now, pages, job.Until)
	}
	archived := d.records(0, job.ArchiveBytes)
	for i, page := range job.Pages {
		task := TaskOf(page)
		task.Robots, task.Cookie = job.Terms.IsRobotsFile(page.URL), []byte("seen=1")
		if task.Sitemaps = task.Robots && !page.IsEmbed(); archived[page.URL]+archived[page.URL+" redirects"] > 0 {
			job.Read(i, d.site(b.bench, job.Terms, task))
		}
	}
}

func (d *dividedBench) visit(b *partBench, v *wire.Visit, terms *Terms) {
	end, p := &wire.VisitEnd{Visit: v.Id, LatencyNs: int64(time.Millisecond)}, b.p
	for _, task := range v.Tasks {
		result := d.site(b.bench, terms, task)
		if result == nil {
			end.Failure = &wire.Failure{Error: "connection refused"}
			break
		}
		end.Tried++
		var run pack.Run
		if result.Task = task.Id; result.Redirect == nil && !task.Unsaved {
			run.Records = []byte("\npage " + task.Url + "\n")
		}
		result.RecordBytes = int64(len(run.Records) + len(result.Redirect.GetRecords()))
		b.results = append(b.results, func() { p.Deliver(b.now, result, run, nil) })
	}
	p.EndVisit(b.now, end)
}

// callRoot may lose the answer.
func (d *dividedBench) callRoot(b *partBench) {
	report := proto.CloneOf(b.p.Report(b.now))
	d.reports++
	report.Part, report.Token, report.Number = b.head.Partition, b.head.Token, d.reports
	answer, _, err := d.root.Adopt(b.now, report)
	if err != nil {
		d.t.Fatal(err)
	}
	if !d.crashes || d.random.IntN(10) > 0 {
		b.p.Answered(b.now, proto.CloneOf(answer))
	}
}

func (d *dividedBench) commitRoot() {
	pending := d.root.BeginCommit(time.Now())
	if pending == nil {
		return
	}
	w := pack.NewWriter(d.parts[0].newName())
	commit := pending.Write(w)
	if err := w.Upload(d.t.Context(), d.store); err != nil {
		d.t.Fatal(err)
	}
	if before, now := d.head.Position, commit.Position; now.Saved < before.GetSaved() || now.Discovered < before.GetDiscovered() {
		d.t.Errorf("counts fell from %v to %v", before, now)
	}
	if d.head.Position = commit.Position; pending.Ends() {
		d.ending, d.head.Position = commit, proto.CloneOf(commit.Position.Concluded(commit.Conclusion))
		d.head.Position.Warnings = d.head.Position.LastWarnings()
	}
	d.root.Committed(time.Now(), pending, &wire.CommitResult{})
}

// records counts those in a stretch of the archive that users see.
func (d *dividedBench) records(from, until int64) map[string]int {
	log, err := pack.ReadLog(d.t.Context(), d.store, d.head.Position)
	if err != nil {
		d.t.Fatal(err)
	}
	if until > d.head.Position.GetArchiveBytes() {
		d.t.Fatalf("a job was promised %d bytes of %v", until, d.head.Position)
	}
	pages := map[string]int{}
	for _, span := range log.Unsealed(nil) {
		if span.Start < from || span.Start >= until {
			continue
		}
		for _, page := range d.pagesIn(span.Ref) {
			pages[page]++
		}
	}
	return pages
}

func (d *dividedBench) pagesIn(ref *wire.Ref) []string {
	key, _ := proto.Marshal(ref)
	pages, known := d.spans[string(key)]
	if !known {
		data, err := pack.Read(d.t.Context(), d.store, ref)
		if err != nil {
			d.t.Fatal(err)
		}
		for line := range strings.Lines(string(data)) {
			if page, ok := strings.CutPrefix(strings.TrimSpace(line), "page "); ok {
				pages = append(pages, page)
			}
		}
		d.spans[string(key)] = pages
	}
	return pages
}

// archived is all records but those of robots.txt.
func (d *dividedBench) archived() map[string]int {
	pages := d.records(0, d.head.Position.GetArchiveBytes())
	maps.DeleteFunc(pages, func(url string, _ int) bool { return strings.HasSuffix(url, robotsPath) })
	return pages
}

func (d *dividedBench) warnings() map[string]int64 {
	counts := map[string]int64{}
	for _, w := range d.head.Position.Warnings {
		counts[w.Code] += w.Count
	}
	return counts
}
