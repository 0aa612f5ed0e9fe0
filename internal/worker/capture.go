package worker

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/bulkhead"
	"github.com/harborlight/fairshare/internal/capture"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/fetch"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/scratch"
	"github.com/harborlight/fairshare/internal/wire"
)

// largeBytes is the size above which a page's records, or a crawl's section, go
// up as an object of their own, which no neighbour waits for.
const largeBytes = 1 << 20

// report delivers an outcome that has no records. It takes its turn for the CPU
// like any other, so that a visit never waits for the source's lock.
func (f *flow) report(result *wire.Result) {
	f.submit(1, func() { f.deliver(captured{result: result}) })
}

// A response is a task's answer on its way to being captured.
type response struct {
	*fetch.Exchange
	task  *wire.Task
	terms *partition.Terms
	plot  *bulkhead.Plot
	place *bulkhead.Turn // in a lane, if it keeps one until it is delivered
}

func (r *response) leaveLane() {
	if r.place != nil {
		r.place.End()
	}
}

// capture turns a response into records and links, when the crawl has its turn for the CPU.
func (f *flow) capture(task *wire.Task, x *fetch.Exchange, terms *partition.Terms, plot *bulkhead.Plot) {
	held := x.Memory()
	count := countOf(x.Size())
	f.account.Charge(held)
	r := &response{Exchange: x, task: task, terms: terms, plot: plot}
	record := func(slow bool) {
		records := newRecordFile(spoolDir(f.tenure.cfg.Dir))
		defer records.close()
		defer r.leaveLane()
		defer plot.Release() // its records take about as much
		result := f.read(records, r, slow)
		x.Close()
		f.account.Charge(-held)
		if f.ctx.Err() == nil {
			f.keep(result, records, slow)
		}
	}
	f.submit(count, func() {
		if !f.isSlow(r) { // even finding out has a cost
			record(false)
			return
		}
		if f.tenure.isSmall() && f.account.Pressed() {
			x.Spill()
		}
		f.account.Charge(x.Memory() - held)
		held = x.Memory()
		f.beginCapture(count)
		go func() {
			defer f.finishCapture(count)
			record(true)
		}()
	})
}

func (f *flow) beginCapture(count int32) {
	f.work.Add(1)
	f.uncaptured.Add(count)
}

// submit runs step when the crawl has its turn for the CPU.
func (f *flow) submit(count int32, step func()) {
	f.beginCapture(count)
	f.tenure.cpu.Submit(&f.cpu, func() {
		pprof.SetGoroutineLabels(f.ctx)
		defer pprof.SetGoroutineLabels(f.tenure.ctx) // the goroutine goes on to other crawls
		defer f.finishCapture(count)
		step()
	})
}

// finishCapture must be deferred.
func (f *flow) finishCapture(count int32) {
	if cause := recover(); cause != nil {
		f.source.crashed(panicError(cause))
	}
	if left := f.uncaptured.Add(-count); left < maxUncaptured && left+count >= maxUncaptured {
		f.caughtUp.Store(new(time.Now()))
		f.resume()
	}
	f.finishWork()
}

func (f *flow) deliver(c captured) {
	if c.result.Outcome == wire.Outcome_UNRECORDED {
		f.tenure.diskHealth.doubt.raise()
	}
	f.account.Charge(c.size())
	f.links.Add(c.found())
	f.source.deliver(c)
}

// keep delivers a result. Records that did not fit in memory are uploaded first,
// and only a slow page has such.
func (f *flow) keep(result *wire.Result, records *recordFile, slow bool) {
	c := captured{result: result}
	switch {
	case result.Outcome != wire.Outcome_CAPTURED:
	case records.file == nil:
		c.records = bytes.Clone(records.memory.Bytes())
	default:
		if c.spans = f.storeLarge(records, c.found()); c.spans == nil {
			return
		}
	}
	if slow { // taking in its links is work too
		turn := f.tenure.cpu.Turn(&f.cpu)
		turn.Begin()
		defer turn.End()
	}
	f.deliver(c)
}

// read writes a response's records. A page that breaks the parser fails alone.
func (f *flow) read(records *recordFile, r *response, slow bool) (result *wire.Result) {
	task := r.task
	if f.ctx.Err() != nil {
		return nil
	}
	defer contain(func(err error) {
		f.log.Error("a response could not be read", "url", task.Url, "error", err)
		result = &wire.Result{Task: task.Id, Outcome: wire.Outcome_UNREADABLE, Error: describe(err)}
	})
	from := capture.Provenance{
		Entry: crawl.Entry{URL: task.Url, Via: task.Via, Path: task.Path, Depth: task.Depth, Seed: task.Seed},
		Lease: r.terms.Lease,
	}
	result = &wire.Result{Task: task.Id, Status: int32(r.Status)}
	var found capture.Found
	var err error
	switch {
	case task.Robots:
		err = f.readRobots(records, r, from, result, slow)
	case slow:
		found, err = f.captureSlowly(r, records, from)
	default:
		found, err = capture.Page(records, r.Exchange, from, r.terms.Scope)
	}
	addFound(result, found)
	if err == nil {
		err = records.flush()
	}
	if err != nil && f.ctx.Err() == nil {
		f.log.Warn("a response could not be kept", "url", task.Url, "error", err)
		return &wire.Result{Task: task.Id, Outcome: wire.Outcome_UNRECORDED}
	}
	return result
}

func addFound(result *wire.Result, found capture.Found) {
	result.Links = found.Links
	if len(found.Skips) > 0 {
		result.Skips = make(map[string]int64, len(found.Skips))
		for why, n := range found.Skips {
			result.Skips[string(why)] = n
		}
	}
}

func (f *flow) readRobots(w io.Writer, r *response, from capture.Provenance, result *wire.Result, slow bool) error {
	if slow {
		defer f.enterLane(medium).End()
		turn := f.tenure.cpu.Turn(&f.cpu)
		r.Pace(turn.Yield)
		turn.Begin()
		defer turn.End()
	}
	file, err := capture.Robots(w, r.Exchange, from)
	result.RobotsRedirect = file.Redirect
	if file.Rules != nil {
		result.RobotsRules = file.Rules.Encode()
	}
	return err
}

// storeLarge uploads records that did not fit in memory, while their page's links
// wait. It returns nil if the flow ends first.
func (f *flow) storeLarge(records *recordFile, found int64) []*wire.Span {
	// The file takes no memory, but counting it bounds the crawl's use of the disk.
	size := records.sums.Size()
	held := min(size, bulkhead.MaxAccountBytes/4)
	f.account.Charge(held + found)
	f.links.Add(found)
	defer f.release(held, found)

	defer f.source.uploading(slowUpload(size))()
	var name string
	err := persist(f.ctx, nil, func() error {
		name = f.tenure.nameAhead(slowUpload(size))
		return f.tenure.store.Put(f.ctx, name, records.file, size)
	})
	if err != nil {
		return nil
	}
	return pack.Split(name, 0, size, records.sums.Checksums())
}

// A recordFile collects one response's records: in memory up to largeBytes, and
// beyond that in a file that has no name.
type recordFile struct {
	dir    string
	memory *bytes.Buffer
	file   *os.File
	toFile *bufio.Writer
	sums   pack.Splitter
}

var recordBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func newRecordFile(dir string) *recordFile {
	return &recordFile{dir: dir}
}

func (r *recordFile) Write(p []byte) (int, error) {
	if r.memory == nil { // only now, so that a page holds none while it waits
		r.memory = recordBuffers.Get().(*bytes.Buffer)
	}
	if r.file == nil && r.memory.Len()+len(p) <= largeBytes {
		return r.memory.Write(p)
	}
	if r.file == nil {
		if err := r.spill(); err != nil {
			return 0, err
		}
	}
	return r.toFile.Write(p)
}

func (r *recordFile) spill() (err error) {
	if r.file, err = scratch.File(r.dir); err != nil {
		return err
	}
	r.toFile = bufio.NewWriterSize(io.MultiWriter(r.file, &r.sums), 64<<10)
	_, err = r.memory.WriteTo(r.toFile)
	return err
}

func (r *recordFile) flush() error {
	if r.file == nil {
		return nil
	}
	return r.toFile.Flush()
}

func (r *recordFile) close() {
	if r.memory != nil {
		r.memory.Reset()
		recordBuffers.Put(r.memory)
	}
	if r.file != nil {
		r.file.Close()
	}
}
