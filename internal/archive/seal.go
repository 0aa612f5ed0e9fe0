package archive

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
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

	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/warc"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A file of up to wholeBytes is read once and held in memory, however often the
	// store asks for it. A larger one passes through two windows of one span's size.
	wholeBytes = 16 << 20
	// parallelReads is how many spans a sealer reads at once.
	parallelReads = 32
	// digestBytes is the most that is hashed in one turn at the CPU: half a millisecond.
	digestBytes = 256 << 10
)

// Folder begins the names of a crawl's sealed files. An object whose name begins
// with that of a sealed file, such as its index, lives as long as the file does.
func Folder(crawl string) string { return "warc/" + crawl + "/" }

// fileName is unique, since two workers that seal from the same start may not
// end at the same place.
func fileName(crawl string, start int64) string {
	return fmt.Sprintf("%s%s-%015d-%s.warc.gz", Folder(crawl), crawl, start, strings.ToLower(rand.Text()[:8]))
}

// Orphaned reports whether an object in a crawl's Folder belongs to a file that
// is not part of the archive and never can be, because another has taken its place.
func (m Manifest) Orphaned(object string) bool {
	rest, ok := strings.CutPrefix(object, Folder(m.Crawl)+m.Crawl+"-")
	digits, _, _ := strings.Cut(rest, "-")
	start, err := strconv.ParseInt(digits, 10, 64)
	if !ok || err != nil {
		return false
	}
	i := sort.Search(len(m.Files), func(i int) bool { return m.Files[i].Start >= start })
	return i < len(m.Files) && m.Files[i].Start == start && !strings.HasPrefix(object, m.Files[i].Object)
}

// A Sealer moves what crawls have committed out of shared packs.
type Sealer struct {
	Store store.Store
	// Compute runs a short piece of work for the CPU, when its turn has come.
	Compute func(work func())
}

// Seal stores the next file of an archive, which counts only once the ledger has
// accepted the request that it returns. It uses no disk.
func (s Sealer) Seal(ctx context.Context, job *wire.Job) (*wire.SealRequest, error) {
	spans, err := s.nextSpans(ctx, job)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx) // ends any reading ahead
	defer cancel()
	start := job.Head.SealedBytes
	name := fileName(job.Crawl, start)
	info := warc.Info(job.Crawl, path.Base(name), time.Now())
	d := &draft{ctx: ctx, sealer: s, info: info, spans: pack.Join(spans), md5: md5.New(), sha1: sha1.New()}
	length := spanEnd(spans[len(spans)-1]) - start
	d.size = int64(len(info)) + length
	if err := s.Store.Put(ctx, name, d, d.size); err != nil {
		return nil, err
	}
	// A store that read out of order has left some bytes unhashed.
	if _, err := io.Copy(io.Discard, io.NewSectionReader(d, d.digested, d.size-d.digested)); err != nil {
		return nil, err
	}
	return &wire.SealRequest{Crawl: job.Crawl, Spans: int64(len(spans)), File: &wire.SealedFile{
		Object: name, Start: start, Length: length, HeaderBytes: int64(len(info)),
		Md5: d.md5.Sum(nil), Sha1: d.sha1.Sum(nil), Crcs: d.blocks.Checksums(),
	}}, nil
}

func spanEnd(span *wire.Span) int64 { return span.Start + span.Ref.Length }

// nextSpans returns the run for the next file, which ends where a record does.
func (s Sealer) nextSpans(ctx context.Context, job *wire.Job) ([]*wire.Span, error) {
	log, err := pack.ReadLog(ctx, s.Store, job.Head.Position)
	if err != nil {
		return nil, err
	}
	start := job.Head.SealedBytes
	spans := log.Spans(start)
	for i, span := range spans {
		if spans[0].Start != start || span.Ref.Length > pack.SpanBytes {
			break
		}
		if !span.Continued && (i == len(spans)-1 || spanEnd(span)-start >= job.FileBytes) {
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
	request := &wire.SettleRequest{Crawl: job.Crawl, Sequence: job.Head.Position.GetSequence(), Log: w.Section(log.Pieces...)}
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

	mu            sync.Mutex
	current, next *window // the next is read while the current one is sent
	digested      int64   // bytes of the file
	md5, sha1     hash.Hash
	blocks        pack.Splitter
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
				return pack.ReadInto(ctx, d.sealer.Store, span.Ref, w.data[span.Start-start:spanEnd(span)-start])
			})
		}
		w.err = reads.Wait()
	}()
	return w
}

// digest takes the file's next bytes, which lie all in its warcinfo record or all after it.
func (d *draft) digest(data []byte) {
	d.sealer.Compute(func() {
		d.md5.Write(data)
		d.sha1.Write(data)
		if d.digested >= int64(len(d.info)) {
			d.blocks.Write(data)
		}
	})
	d.digested += int64(len(data))
}
