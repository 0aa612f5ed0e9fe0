package archive

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"errors"
	"fmt"
	"hash"
	"io"
	"path"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A file of up to wholeBytes is read once and held in memory, however often the
	// store asks for it. A larger one passes through two windows of one span's size.
	wholeBytes = 16 << 20
	// A job for a file of up to SafeFileBytes has read it before its upload begins, unless it is one large record.
	// So that cannot stall, however many reads it takes and however slow they are.
	SafeFileBytes = wholeBytes / 2
	// parallelReads is how many spans a sealer reads at once.
	parallelReads = 32
	// digestBytes is the most that is hashed in one turn at the CPU: half a millisecond.
	digestBytes = 256 << 10
	// A file ends once its records have this many bytes of entries, about 50,000 of them. They are sorted in memory.
	MaxEntryBytes = 8 << 20
)

// Prefix begins the names of all sealed files.
const Prefix = "warc/"

// Folder begins the names of a crawl's sealed files. An object whose name begins
// with that of a sealed file, such as its index, lives as long as the file does.
func Folder(crawl string) string { return Prefix + crawl + "/" }

// uniqueName is needed since two workers that seal from the same start may not end at the same place.
func uniqueName(prefix string, start int64) string {
	return fmt.Sprintf("%s%015d-%s", prefix, start, strings.ToLower(rand.Text()[:8]))
}

func filePrefix(crawl string) string { return Folder(crawl) + crawl + "-" }

// StartOf returns where in a crawl's archive the file begins to which an object belongs.
func StartOf(crawl, object string) (start int64, ok bool) {
	rest, ok := strings.CutPrefix(object, filePrefix(crawl))
	digits, _, _ := strings.Cut(rest, "-")
	start, err := strconv.ParseInt(digits, 10, 64)
	return start, ok && err == nil
}

// A Sealer moves what crawls have committed out of shared packs.
type Sealer struct {
	Store store.Store
	// Compute runs a short piece of work for the CPU, when its turn has come.
	Compute func(work func())
}

// WhileProgressing returns a Sealer for one job, and a context that ends once that has read nothing for so long.
// A job keeps nothing if it fails, so a limit on its whole time could make it begin again for ever.
func (s Sealer) WhileProgressing(ctx context.Context, patience time.Duration) (context.Context, Sealer, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	watchdog := time.AfterFunc(patience, cancel)
	s.Store = watchedStore{s.Store, func() { watchdog.Reset(patience) }}
	return ctx, s, func() { watchdog.Stop(); cancel() }
}

type watchedStore struct {
	store.Store
	progress func()
}

func (s watchedStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, name, offset, length)
	if err == nil {
		s.progress()
	}
	return body, err
}

// BytesToSeal is the most that a job may have to copy. If it is zero, the job is to Settle.
func BytesToSeal(job *wire.Job) int64 {
	if n := len(job.Merge); n > 0 {
		return fileEnd(job.Merge[n-1]) - job.Merge[0].Start
	}
	if job.Gap != nil {
		return job.Gap.Length
	}
	return job.Head.Position.GetArchiveBytes() - job.Head.SealedBytes
}

// Seal stores the next file of an archive, or a volume, or finds that a gap must come first. None
// counts until the ledger has accepted the request that it returns. It uses no disk.
func (s Sealer) Seal(ctx context.Context, job *wire.Job) (*wire.SealRequest, error) {
	if len(job.Merge) > 0 {
		return s.merge(ctx, job)
	}
	spans, err := s.nextSpans(ctx, job)
	if err != nil {
		return nil, err
	}
	for run := spans; ; {
		request, err := s.writeFile(ctx, job, run)
		damage, damaged := errors.AsType[damageError](err)
		if !damaged || job.Gap != nil && pack.NamedGap(job.Head.Gaps) >= 0 {
			return request, err
		}
		from, first := s.findDamage(ctx, run, damage.start)
		if first == len(run) {
			return nil, err // it has healed since
		}
		if job.Gap != nil { // The gaps that named their objects have been restored, and the operator needs another name.
			gap := &wire.Gap{Start: job.Gap.Start, Length: job.Gap.Length, Object: run[first].Ref.Object}
			return &wire.SealRequest{Crawl: job.Crawl, Epoch: job.Epoch, Gap: gap}, nil
		}
		if from == 0 {
			return s.leaveGap(ctx, job, spans, first), nil
		}
		run = run[:from]
	}
}

func (s Sealer) writeFile(ctx context.Context, job *wire.Job, spans []*wire.Span) (*wire.SealRequest, error) {
	ctx, cancel := context.WithCancel(ctx) // ends any reading ahead
	defer cancel()
	start := spans[0].Start
	file := &wire.SealedFile{Object: uniqueName(filePrefix(job.Crawl), start) + ".warc.gz", Start: start, Length: spanEnd(spans[len(spans)-1]) - start}
	d := &draft{ctx: ctx, sealer: s, spans: pack.Join(spans), md5: md5.New(), sha1: sha1.New()}
	d.info = warc.Info(job.Crawl, path.Base(file.Object), time.Now(), job.Info)
	d.size = int64(len(d.info)) + file.Length

	opening := Manifest{Crawl: job.Crawl, Created: time.Unix(0, job.Created), Info: job.Info}.info()
	var err error
	if start == 0 {
		d.whole, _ = newDigester(nil)
		d.whole.add(opening)
	} else if job.Digests != nil {
		d.whole, err = newDigester(job.Digests)
	}
	if err == nil {
		err = d.store(file)
	}
	if err == nil {
		file.Index, err = d.storeIndex(file.Object+".index", int64(len(opening)))
	}
	if err != nil {
		return nil, err
	}
	return &wire.SealRequest{Crawl: job.Crawl, Epoch: job.Epoch, Spans: int64(len(spans)), File: file}, nil
}

// store uploads the draft, and fills in what it learns of the file on the way.
func (d *draft) store(file *wire.SealedFile) error {
	if err := d.sealer.Store.Put(d.ctx, file.Object, d, d.size); err != nil {
		return err
	}
	// A store that read out of order has left some bytes unhashed.
	if _, err := io.Copy(io.Discard, io.NewSectionReader(d, d.digested, d.size-d.digested)); err != nil {
		return err
	}
	file.HeaderBytes, file.Md5, file.Sha1, file.Crcs = int64(len(d.info)), d.md5.Sum(nil), d.sha1.Sum(nil), d.blocks.Checksums()
	if d.whole != nil {
		file.Digests = d.whole.state()
	}
	return nil
}

// storeIndex returns nil if any entries are missing or damaged. Whoever needs the index then makes it from the file.
func (d *draft) storeIndex(name string, base int64) (*wire.Ref, error) {
	batch := index.NewBatch(base + d.spans[0].Start)
	for _, run := range wholeRuns(d.spans) {
		entries, ok := d.entries.LoadAndDelete(run[len(run)-1])
		if ok {
			d.sealer.Compute(func() { ok = addRun(batch, base, run, entries.([]byte)) == nil })
		}
		if !ok {
			return nil, nil
		}
	}
	return index.NewWriter(d.ctx, d.sealer.Store, name, d.sealer.Compute).Write(batch.AllRows()...)
}

func spanEnd(span *wire.Span) int64 { return span.Start + span.Ref.Length }

// nextSpans returns the run for the next file, which ends where a record does.
func (s Sealer) nextSpans(ctx context.Context, job *wire.Job) ([]*wire.Span, error) {
	log, err := pack.ReadLog(ctx, s.Store, job.Head.Position)
	if err != nil {
		return nil, err
	}
	start, fileBytes := job.Head.SealedBytes, job.FileBytes
	if job.Gap != nil {
		start, fileBytes = job.Gap.Start, job.Gap.Length
	}
	spans, err := log.Between(ctx, s.Store, job.Head, start, start+BytesToSeal(job))
	if err != nil {
		return nil, err
	}
	var entryBytes int64
	whole := 0 // spans, up to the end of a record
	for i, span := range spans {
		if spans[0].Start != start || span.Ref.Length > pack.SpanBytes {
			break
		}
		if job.Gap == nil && fileBytes <= SafeFileBytes && whole > 1 && spanEnd(span)-start > SafeFileBytes+pack.SpanBytes {
			return spans[:whole], nil
		}
		if !span.Continued {
			whole = i + 1
		}
		entryBytes += span.Entries.GetLength()
		full := spanEnd(span)-start >= fileBytes || entryBytes >= MaxEntryBytes && job.Gap == nil
		if !span.Continued && (full || i == len(spans)-1) {
			return spans[:i+1], nil
		}
	}
	return nil, fmt.Errorf("the log of %s has no whole records from %d on: %w", job.Crawl, start, pack.ErrDamaged)
}

// Settle copies a log into an object of its own, so that a crawl which may rest
// for months keeps no shared pack alive.
func (s Sealer) Settle(ctx context.Context, job *wire.Job, name string) (*wire.SettleRequest, error) {
	log, err := pack.ReadLog(ctx, s.Store, job.Head.Position)
	if err != nil {
		return nil, err
	}
	w := pack.NewWriter(name)
	request := &wire.SettleRequest{Crawl: job.Crawl, Epoch: job.Epoch, Sequence: job.Head.Position.GetSequence(), Log: w.Section(log.Pieces...)}
	return request, w.Upload(ctx, s.Store)
}

// A draft is a file that exists only as the store reads it. Each reading of a
// span is checked against its checksum, so all yield the same bytes, and the
// digests, which see each byte once, describe whichever try the store keeps.
type draft struct {
	ctx    context.Context
	sealer Sealer
	info   []byte
	spans  []*wire.Span
	size   int64

	entries sync.Map // by span, once it has been read

	mu            sync.Mutex
	current, next *window // the next is read while the current one is sent
	digested      int64   // bytes of the file
	md5, sha1     hash.Hash
	blocks        pack.Splitter
	whole         *digester // of the crawl's WARC; nil if its state at the file's start is not known
}

// ReadAt implements io.ReaderAt.
func (d *draft) ReadAt(p []byte, offset int64) (read int, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for read < len(p) {
		data, err := d.from(offset)
		if err != nil {
			return read, err
		}
		n := copy(p[read:], data)
		if offset <= d.digested && d.digested < offset+int64(n) {
			d.digest(data[d.digested-offset:])
		}
		read, offset = read+n, offset+int64(n)
	}
	return read, nil
}

// from returns some of the file's bytes, from offset on.
func (d *draft) from(offset int64) ([]byte, error) {
	if offset >= d.size {
		return nil, io.EOF
	}
	if offset < int64(len(d.info)) {
		return d.info[offset:], nil
	}
	at := d.spans[0].Start + offset - int64(len(d.info))
	if !d.current.holds(at) {
		if err := d.moveWindow(at); err != nil {
			return nil, err
		}
	}
	data := d.current.data[at-d.current.start:]
	return data[:min(len(data), digestBytes)], nil
}

// A window is a run of whole spans. Its data and err may be used once it is done.
type window struct {
	start int64 // in the archive
	data  []byte
	done  chan struct{}
	err   error
}

func (w *window) end() int64 { return w.start + int64(len(w.data)) }

func (w *window) holds(at int64) bool { return w != nil && w.start <= at && at < w.end() }

func (d *draft) moveWindow(at int64) error {
	var spare []byte
	if d.current != nil {
		spare = d.current.data
	}
	w := d.next
	if !w.holds(at) {
		w, spare = d.read(at, spare), nil
	}
	d.current, d.next = nil, nil
	if <-w.done; w.err != nil {
		return w.err
	}
	if d.current = w; w.end() < spanEnd(d.spans[len(d.spans)-1]) {
		d.next = d.read(w.end(), spare)
	}
	return nil
}

// read starts filling a window, in buffer's memory, from the span that holds at.
func (d *draft) read(at int64, buffer []byte) *window {
	spans := d.spans
	if d.size > wholeBytes {
		spans = spans[sort.Search(len(spans), func(i int) bool { return spanEnd(spans[i]) > at }):]
		spans = spans[:sort.Search(len(spans), func(i int) bool { return spanEnd(spans[i]) > spans[0].Start+pack.SpanBytes })]
	}
	start := spans[0].Start
	length := int(spanEnd(spans[len(spans)-1]) - start)
	w := &window{start: start, data: slices.Grow(buffer[:0], length)[:length], done: make(chan struct{})}
	go func() {
		defer close(w.done)
		reads, ctx := errgroup.WithContext(d.ctx)
		reads.SetLimit(parallelReads)
		for _, span := range spans {
			reads.Go(func() error {
				if err := ctx.Err(); err != nil { // another read has failed, so the rest are of no use
					return err
				}
				err := d.readSpan(ctx, span, w.data[span.Start-start:spanEnd(span)-start])
				if isDamage(err) {
					return damageError{err, span.Start}
				}
				return err
			})
		}
		w.err = reads.Wait()
	}()
	return w
}

// readSpan reads a span's records into data, and keeps its entries unless they are damaged. One read nearly always gets both.
func (d *draft) readSpan(ctx context.Context, span *wire.Span, data []byte) error {
	s, ref := d.sealer.Store, pack.Entries(span)
	if ref == nil {
		return pack.ReadInto(ctx, s, span.Ref, data)
	}
	entries := make([]byte, ref.Length)
	var err error
	if pack.Adjoin(span.Ref, ref) {
		err = pack.ReadInto(ctx, s, pack.JoinRefs(span.Ref, ref), data, entries)
	} else {
		err = errors.Join(pack.ReadInto(ctx, s, span.Ref, data), pack.ReadInto(ctx, s, ref, entries))
	}
	if errors.Is(err, pack.ErrDamaged) {
		return pack.ReadInto(ctx, s, span.Ref, data)
	}
	if err == nil {
		d.entries.Store(span, entries)
	}
	return err
}

// digest takes the file's next bytes, which lie all in its warcinfo record or all after it.
func (d *draft) digest(data []byte) {
	d.sealer.Compute(func() {
		d.md5.Write(data)
		d.sha1.Write(data)
		if d.digested >= int64(len(d.info)) {
			d.blocks.Write(data)
			if d.whole != nil {
				d.whole.add(data)
			}
		}
	})
	d.digested += int64(len(data))
}
