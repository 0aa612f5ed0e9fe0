package importer

// This file makes one stored file part of the archive, step by step.

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
	"github.com/harborlight/fairshare/internal/worker/ship"
)

// A step is committed once it has so many bytes of records, about so many of entries, or so many stretches.
const stepBytes, stepEntryBytes, stepStretches = 64 << 20, 1 << 20, 256

// An indexer gives up its lane after turnBytes have been read, unpacked and written, or after turnTime if another waits.
// A step alone is no bound, since a file need have no captures, and a small record can take long.
const turnBytes, turnTime = 4 * stepBytes, time.Second

// A step is records that end with a capture, as a run of an archive's spans must.
type step struct {
	stretches         []stretch
	entries           []*index.Entry
	bytes, entryBytes int64
}

func (s *step) add(stretches ...stretch) {
	for _, next := range stretches {
		s.bytes += next.to - next.from
		if n := len(s.stretches) - 1; n >= 0 && s.stretches[n].copied == next.copied && s.stretches[n].to == next.from {
			s.stretches[n].to = next.to
		} else {
			s.stretches = append(s.stretches, next)
		}
	}
}

// An indexer computes in its tenant's turns, and leaves its seat whenever it waits.
type indexer struct {
	*job
	ctx      context.Context
	fail     context.CancelCauseFunc // for the store's errors, which must not pass for the file's
	seat     *bulkhead.Seat
	inLane   bool
	entered  time.Time // the lane
	worked   int       // bytes since then
	reader   *reader
	isWide   bool // it has one of its worker's wide windows
	titles   pagetext.Titles
	file     *wire.ImportFile
	original *imported.File
	copies   *imported.Writer
	buffer   *bufio.Writer // before copies

	step    step
	tail    step // the records since the last capture
	overdue int  // captures that the step has taken since it was full
	passing bool // the last capture is an earlier import's
}

func (j *job) index(ctx context.Context, file *wire.ImportFile) error {
	if err := j.tenant.files.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.tenant.files.Release(1)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	original, err := imported.Open(ctx, j.Store, file)
	if err != nil {
		return err
	}
	x := &indexer{job: j, ctx: ctx, fail: fail, seat: j.CPU.Seat(&j.tenant.queue), file: proto.CloneOf(file), original: original}
	x.copies = imported.NewWriter(ctx, j.Store, func(int) string {
		return pack.OfImport(j.lease.Shipper.Names.Extent(j.Crawl, time.Hour+ship.TransferTime(file.Size)))
	})
	x.buffer = bufio.NewWriterSize(x, bufferBytes)
	defer func() {
		x.rest()
		_ = x.copies.Flush()
		if x.isWide {
			x.wide.Release(1)
			x.tenant.wide.Release(1)
		}
	}()

	at := file.Cursor
	r := reader{
		file: io.NewSectionReader(x, 0, file.Size), copies: x.buffer, foreign: index.Foreign{Title: x.titleOf},
		found: x.found, broken: x.broken, pace: x.pace, widen: x.widen, at: cursor{at.GetPart(), at.GetOffset(), at.GetRecords(), at.GetUnpacked()},
	}
	x.reader = &r
	if err := r.read(); err != nil || ctx.Err() != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if n := len(x.step.entries); n > 0 && !x.passing {
		x.step.entries[n-1].Trailing = x.tail.bytes
		x.step.add(x.tail.stretches...)
	} else if x.tail.bytes == 0 && x.file.Captures == 0 && len(file.Passed) == 0 { // A file with other records, such as only logs, is sound.
		x.file.Problem = cmp.Or(x.file.Problem, "it has no WARC record, nor one of ARC")
	}
	x.file.Cursor = nil
	return x.commitStep(true)
}

// titleOf ends the turn if that is due, since a page of a few bytes can unpack to many.
func (x *indexer) titleOf(url string, response []byte) string {
	_ = x.pace(0) // The next read meets the error again.
	return x.titles.Of(url, response)
}

// pace counts work, and waits for a lane and a turn, unless the indexer has them.
func (x *indexer) pace(bytes int) error {
	if x.worked += bytes; x.worked > turnBytes || x.inLane && time.Since(x.entered) > turnTime && x.waiting.Load() > 0 {
		x.seat.Leave()
		if err := x.copies.Flush(); err != nil {
			x.fail(err)
		}
		x.rest()
	}
	if !x.inLane {
		x.waiting.Add(1)
		x.inLane = x.lanes.Acquire(x.ctx, 1) == nil
		x.waiting.Add(-1)
		x.entered = time.Now()
	}
	x.seat.Take()
	x.seat.Yield()
	return context.Cause(x.ctx)
}

// widen waits for a wide window. Each tenant has only one place in that queue.
func (x *indexer) widen() error {
	x.seat.Leave()
	if err := x.copies.Flush(); err != nil {
		return err
	}
	x.rest()
	if err := x.tenant.wide.Acquire(x.ctx, 1); err != nil {
		return err
	} else if err := x.wide.Acquire(x.ctx, 1); err != nil {
		x.tenant.wide.Release(1)
		return err
	}
	x.isWide = true
	return x.pace(0)
}

// rest gives up the lane, and most of the memory that it stands for.
func (x *indexer) rest() {
	x.seat.Leave()
	x.original.Rest()
	if x.copies.Rest(); x.inLane {
		x.lanes.Release(1)
	}
	x.inLane, x.worked = false, 0
}

func (x *indexer) atStore(bytes int, call func() (int, error)) (int, error) {
	if err := x.pace(bytes); err != nil {
		return 0, err
	}
	x.seat.Leave()
	defer x.seat.Take()
	n, err := call()
	if unlessEOF(err) != nil {
		x.fail(err)
	}
	return n, err
}

// ReadAt reads the file.
func (x *indexer) ReadAt(p []byte, offset int64) (int, error) {
	return x.atStore(len(p), func() (int, error) { return x.original.ReadAt(p, offset) })
}

// Write adds to the copies.
func (x *indexer) Write(p []byte) (int, error) {
	return x.atStore(len(p), func() (int, error) { return x.copies.Write(p) })
}

func (x *indexer) broken(problem string) error {
	x.file.Problem = cmp.Or(x.file.Problem, wire.ErrorText(errors.New(problem)))
	return context.Cause(x.ctx)
}

// found ends a step only at the capture after its last, and if it can where no later request will change one of its entries.
func (x *indexer) found(record stretch, e *index.Entry, next cursor) error {
	if e == nil {
		if len(x.tail.stretches) > stepStretches { // They stay in the file.
			x.tail = step{}
		}
		x.tail.add(record)
		return nil
	}
	end := &wire.ImportCursor{Part: next.part, Offset: next.offset, Records: next.records, Unpacked: next.unpacked}
	if x.passing = ranges(x.file.Passed).has(end); x.passing {
		x.tail = step{}
		return nil
	}
	if s := &x.step; s.bytes >= stepBytes || s.entryBytes >= stepEntryBytes || len(s.stretches) >= stepStretches {
		if x.overdue++; x.reader.foreign.IsSettled() || x.overdue > index.PairedWithin {
			if err := x.commitStep(false); err != nil {
				x.fail(err)
				return err
			}
		}
	}
	e.Offset, e.Length, e.Token = x.tail.bytes, record.to-record.from, x.Head.Token
	x.step.add(append(x.tail.stretches, record)...)
	if n := len(x.step.entries); n > 0 {
		x.step.entryBytes += int64(len(x.step.entries[n-1].Append(nil)))
	}
	x.step.entries, x.tail = append(x.step.entries, e), step{}
	x.file.Captures++
	x.file.Cursor = end
	return nil
}

func (x *indexer) commitStep(last bool) error {
	x.seat.Leave()
	if err := cmp.Or(x.buffer.Flush(), x.copies.Flush()); err != nil {
		return err
	}
	var spans []*wire.Span
	var copied int64
	for _, s := range x.step.stretches {
		source := x.original
		if s.copied {
			source, copied = &x.copies.File, copied+s.to-s.from
		}
		more, err := source.Spans(s.from, s.to)
		if err != nil {
			return err
		}
		spans = append(spans, more...)
	}
	var first, latest int64
	for _, e := range x.step.entries {
		at := min(max(e.Time.UnixMilli(), 1), time.Now().UnixMilli()) * int64(time.Millisecond)
		first, latest = min(cmp.Or(first, at), at), max(latest, at)
		end := spans[len(spans)-1]
		end.Continued, end.LooseEntries = false, e.Append(end.LooseEntries)
	}
	cut := slices.DeleteFunc(slices.Clone(x.step.entries), func(e *index.Entry) bool { return e.Truncated != index.TruncatedPart })
	x.file.Converted = x.file.Converted || x.reader.hasConverted
	captures, file := int64(len(x.step.entries)), proto.CloneOf(x.file)
	x.step, x.overdue = step{}, 0
	x.rest()
	return x.commit(x.ctx, change{spans: spans, edit: func(p *wire.Position) error {
		p.Saved, p.Discovered, p.Import.StoredBytes = p.Saved+captures, p.Discovered+captures, p.Import.StoredBytes+copied
		p.Import.SignedIn = p.Import.SignedIn || x.reader.foreign.SawSignedIn
		if captures > 0 {
			p.Import.First, p.Import.Last = min(cmp.Or(p.Import.First, first), first), max(p.Import.Last, latest)
		}
		for _, e := range cut {
			warn(p, crawl.WarnFileInParts, e.URL)
		}
		p.Import.Open = slices.DeleteFunc(p.Import.Open, func(f *wire.ImportFile) bool { return f.Number == file.Number })
		if last {
			return x.closeFile(x.ctx, p, file, crawl.WarnFileBroken)
		}
		p.Import.Open = append(p.Import.Open, file)
		return nil
	}})
}
