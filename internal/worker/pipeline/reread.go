package pipeline

// A saved page is read again like a slow page that has just been fetched: with the crawl's own memory, disk and turns at the CPU.

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/partition/retried"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

const (
	// parallelRereads hide the store's latency. A crawl that is short of memory reads one page at a time.
	parallelRereads = 8

	// A record of up to wholeRecordBytes is read in one piece.
	wholeRecordBytes = 256 << 10
)

// savedPages searches records for links, under one crawl's terms.
type savedPages struct {
	*Pipeline
	terms   *partition.Terms
	records *archive.Records
}

// A rereader carries out one partition.Rereading.
type rereader struct {
	savedPages
	job   *partition.Rereading
	index *archive.Own
}

// Archive locates the crawl's own archive.
func (p *Pipeline) Archive() archive.Source { return p.shared.cfg.Archives(p.opts.Crawl) }

// Reread carries out a job in the background.
func (p *Pipeline) Reread(job *partition.Rereading) {
	go p.asBacklog(1, func() {
		err := p.reread(job)
		if err != nil && p.ctx.Err() == nil {
			p.opts.Log.Info("saved pages cannot be read again just now", "error", err)
		}
		job.End(time.Now(), errors.Join(err, p.ctx.Err()))
	})()
}

func (p *Pipeline) reread(job *partition.Rereading) error {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	// A call to the store may hang. A job that finishes no page for so long is ended, and what is left of it is tried again.
	stalled := time.AfterFunc(job.Patience, cancel)
	defer stalled.Stop()

	cfg := &p.shared.cfg
	own, err := cfg.Index.Own(ctx, p.Archive(), job.ArchiveBytes)
	if err != nil {
		return err
	}
	r := &rereader{savedPages{p, job.Terms, cfg.Index.Records(ctx, cfg.Archives)}, job, own}
	if len(job.Pages) == 0 {
		return r.list(ctx)
	}
	var pages errgroup.Group
	if pages.SetLimit(parallelRereads); p.memory.NearLimit(0) {
		pages.SetLimit(1)
	}
	for i := range job.Pages {
		pages.Go(func() error {
			defer crash.Recover(p.opts.Sink.Crashed)
			defer stalled.Reset(job.Patience)
			if job.Pages[i].IsPassed() {
				return r.pass(ctx, i)
			}
			return r.readPage(ctx, i)
		})
	}
	return pages.Wait()
}

func (r *rereader) list(ctx context.Context) error {
	entries, end, err := r.index.List(ctx, r.job.From, r.job.Until, reread.ListedAtOnce)
	if err != nil {
		return err
	}
	var pages []crawl.Entry
	for _, e := range entries {
		if retried.MayHaveLinks(&e) {
			pages = append(pages, e.Way())
		}
	}
	r.job.Listed(time.Now(), pages, end)
	return nil
}

func (r *rereader) taskOf(way crawl.Entry) *wire.Task {
	task := partition.TaskOf(way)
	task.Robots = r.job.Terms.IsRobotsFile(way.URL)
	task.Sitemaps = task.Robots && way.WantsSitemaps()
	return task
}

func (r *rereader) readPage(ctx context.Context, page int) error {
	way := r.job.Pages[page]
	task := r.taskOf(way)
	for redirects := 0; ; redirects++ {
		e, err := r.index.Find(ctx, index.NameOf(crawl.Request{URL: task.Url, Details: way.Details}))
		if err != nil || e.URL == "" {
			return err
		}
		if e.Failure != "" {
			if !e.NeedsRetry() || !r.job.FetchAgain(page, e.Seed) {
				r.job.Failed(page, crawl.Skip(e.Failure), e.Detail)
			}
			return nil
		}
		result, err := r.search(ctx, r.opts.Crawl, task, &e)
		if err != nil {
			return err
		}
		if result.RobotsRedirect == "" || redirects == partition.RobotsRedirects {
			return r.deliver(page, task, result)
		}
		task.Url = result.RobotsRedirect
	}
}

func (r *rereader) deliver(page int, task *wire.Task, result *wire.Result) error {
	if r.terms.Spec.OnlyNew != nil && !task.Robots {
		if r.keepOnlyNew(r.terms, r.job.Pages[page], result); r.ctx.Err() != nil {
			return r.ctx.Err()
		}
	}
	defer r.memory.Charge(memory.Links, int64(len(result.Links))).Release()
	cpu := r.cpuSeat() // Taking in its links is work too.
	cpu.Take()
	defer cpu.Leave()
	r.job.Read(page, result)
	return nil
}

// search returns the result that fetching some crawl's saved response would have now. One that is damaged, or breaks the parser, has no links.
func (r savedPages) search(ctx context.Context, id string, task *wire.Task, e *index.Entry) (result *wire.Result, _ error) {
	result = &wire.Result{Status: int32(e.Status), Truncated: e.Truncated != ""}
	if !task.Robots && !retried.MayHaveLinks(e) {
		return result, nil
	}
	unreadable := func(err error) {
		result.Outcome = wire.Outcome_UNREADABLE
		r.opts.Log.Error("a saved page could not be read again", "url", task.Url, "error", err)
	}
	defer crash.Recover(unreadable)
	defer r.memory.Charge(memory.Records, min(e.Bytes+e.Length, 3*wholeRecordBytes)).Release()
	disk := r.shared.disk.Allocate(r.opts.Tenant, r.opts.Crawl)
	defer disk.Release()

	saved := &response{task: task, terms: r.terms, slow: true, cpu: r.cpuSeat()}
	defer saved.cpu.Leave()
	stream, err := r.open(id, e)
	if err == nil {
		saved.Exchange, err = r.shared.cfg.Fetcher.Load(task.Url, stream, func(size int64) error { return disk.Grow(ctx, size) })
	}
	if partition.Damaged(err) {
		unreadable(err)
		return result, nil
	} else if err != nil {
		return nil, err
	}
	defer saved.Close()
	defer saved.leaveWorkspace()
	saved.Truncated = e.Truncated

	search := r.readSlowly
	if task.Robots {
		search = func(saved *response, _ *recordFile, from capture.Provenance) (capture.Found, error) {
			return r.readRobots(saved, io.Discard, from, result)
		}
	}
	found, err := search(saved, nil, saved.provenance())
	addFound(result, found)
	return result, err
}

// open returns the HTTP response in a record.
func (r savedPages) open(id string, e *index.Entry) (io.Reader, error) {
	record := r.records.Reader(e.Place(id), wholeRecordBytes)
	if !e.IsRevisit() {
		return warc.Block(record)
	}
	return warc.Revisited(record, r.records.Reader(e.Payload(id), wholeRecordBytes))
}
