package worker

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"runtime/pprof"
	"sync"

	"github.com/harborlight/fairshare/internal/capture"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/fetch"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/wire"
)

// largeBytes is the size above which a page's records, or a crawl's section, go
// up as an object of their own, which no neighbour waits for.
const largeBytes = 1 << 20

// report delivers an outcome that has no records. It takes its turn for the CPU
// like any other, so that a visit never waits for the source's lock.
func (f *flow) report(result *wire.Result) {
	f.submit(f.tenure.light, &f.light, func() { f.deliver(captured{result: result}) })
}

// capture turns a response into records and links, when the crawl has its turn for the CPU.
func (f *flow) capture(task *wire.Task, x *fetch.Exchange, terms *partition.Terms) {
	held := min(x.Size(), fetch.MemoryBytes)
	f.account.charge(held)
	record := func() {
		defer f.account.charge(-held)
		defer x.Close()
		if f.ctx.Err() == nil {
			f.record(task, x, terms)
		}
	}
	f.submit(f.tenure.light, &f.light, func() {
		if capture.Heavy(x) { // even finding out has a cost
			f.submit(f.tenure.heavy, &f.heavy, record)
		} else {
			record()
		}
	})
}

func (f *flow) submit(l *lane, q *laneQueue, job func()) {
	f.work.Add(1)
	f.uncaptured.Add(1)
	l.submit(q, func() {
		pprof.SetGoroutineLabels(f.ctx)
		defer f.finishCapture()
		job()
	})
}

// finishCapture must be deferred.
func (f *flow) finishCapture() {
	if cause := recover(); cause != nil {
		f.source.crashed(panicError(cause))
	}
	if f.uncaptured.Add(-1) == maxUncaptured-1 {
		f.resume()
	}
	f.finishWork()
}

func (f *flow) deliver(c captured) {
	f.account.charge(c.size())
	f.source.deliver(c)
}

func (f *flow) record(task *wire.Task, x *fetch.Exchange, terms *partition.Terms) {
	records := newRecordFile(spoolDir(f.tenure.cfg.Dir))
	result := f.read(records, task, x, terms)
	switch {
	case result.Outcome != wire.Outcome_CAPTURED:
		records.close()
		f.deliver(captured{result: result})
	case records.file == nil:
		data := bytes.Clone(records.memory.Bytes())
		records.close()
		f.deliver(captured{result: result, records: data})
	default:
		f.work.Add(1)
		f.uncaptured.Add(1)
		go f.storeLarge(result, records)
	}
}

// read writes a response's records. A page that breaks the parser fails alone.
func (f *flow) read(records *recordFile, task *wire.Task, x *fetch.Exchange, terms *partition.Terms) (result *wire.Result) {
	defer contain(func(err error) {
		f.log.Error("a response could not be read", "url", task.Url, "error", err)
		result = &wire.Result{Task: task.Id, Outcome: wire.Outcome_UNREADABLE, Error: describe(err)}
	})
	from := capture.Provenance{
		Entry: crawl.Entry{URL: task.Url, Via: task.Via, Path: task.Path, Depth: task.Depth, Seed: task.Seed},
		Lease: terms.Lease,
	}
	result = &wire.Result{Task: task.Id, Status: int32(x.Status)}
	var err error
	if task.Robots {
		err = readRobots(records, x, from, result)
	} else {
		err = readPage(records, x, from, terms.Scope, result)
	}
	if err == nil {
		err = records.flush()
	}
	if err != nil {
		f.log.Warn("a response could not be kept", "url", task.Url, "error", err)
		return &wire.Result{Task: task.Id, Outcome: wire.Outcome_UNRECORDED}
	}
	return result
}

func readPage(w io.Writer, x *fetch.Exchange, from capture.Provenance, scope *crawl.Scope, result *wire.Result) error {
	found, err := capture.Page(w, x, from, scope)
	result.Links = found.Links
	if len(found.Skips) > 0 {
		result.Skips = make(map[string]int64, len(found.Skips))
		for why, n := range found.Skips {
			result.Skips[string(why)] = n
		}
	}
	return err
}

func readRobots(w io.Writer, x *fetch.Exchange, from capture.Provenance, result *wire.Result) error {
	file, err := capture.Robots(w, x, from)
	result.RobotsRedirect = file.Redirect
	if file.Rules != nil {
		result.RobotsRules = file.Rules.Encode()
	}
	return err
}

// storeLarge uploads records that did not fit in memory, and then delivers their result.
func (f *flow) storeLarge(result *wire.Result, records *recordFile) {
	defer f.finishCapture()
	defer records.close()
	// The file takes no memory, but counting it bounds the crawl's use of the disk.
	size := records.sums.Size()
	held := min(size, maxAccountBytes/4) + int64(len(result.Links))
	f.account.charge(held)
	defer f.account.charge(-held)

	var name string
	err := persist(f.ctx, nil, func() error {
		name = f.tenure.nameAhead(slowUpload(size))
		return f.tenure.store.Put(f.ctx, name, records.file, size)
	})
	if err == nil {
		f.deliver(captured{result: result, spans: pack.Split(name, 0, size, records.sums.Checksums())})
	}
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
	return &recordFile{dir: dir, memory: recordBuffers.Get().(*bytes.Buffer)}
}

func (r *recordFile) Write(p []byte) (int, error) {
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
	if err := os.MkdirAll(r.dir, 0o700); err != nil { // the directory may be lost at any time
		return err
	}
	if r.file, err = os.CreateTemp(r.dir, "records-"); err != nil {
		return err
	}
	r.toFile = bufio.NewWriterSize(io.MultiWriter(r.file, &r.sums), 64<<10)
	if err := os.Remove(r.file.Name()); err != nil {
		return err
	}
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
	r.memory.Reset()
	recordBuffers.Put(r.memory)
	if r.file != nil {
		r.file.Close()
	}
}
