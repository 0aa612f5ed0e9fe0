// Package archive turns what a crawl has committed into files for people.
//
// A crawl's archive is one stream of WARC records that only ever grows: first
// the part that has been sealed into ordinary WARC files, then the spans that
// still lie in packs. Sealing and repacking move bytes without changing their
// offsets, so a reader whose pack has been collected just looks the offset up again.
//
// Sealing leaves extents where they are (layout.go). It passes over records that are damaged, and leaves a gap: see gap.go.
//
// Every span has the index's entries for its records, and sealing sorts those into
// a table beside the file. Files are then merged into volumes (volume.go). An [Index] puts
// tables and spans together, to find a URL (lookup.go) or to read everything in order (view.go).
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sort"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Manifest is what the ledger says of one archive at one moment.
type Manifest struct {
	Crawl   string
	Created time.Time
	Info    []byte // further fields of its warcinfo record
	Head    *wire.Head
	Files   []*wire.SealedFile // and volumes, in order
	Damaged DamageReporter
	// Title is for making a lost index again. An imported record does not have its page's title, and only a higher layer can parse the page.
	Title index.TitleFinder
	// SignedIn crawls and plain ones never share originals.
	SignedIn bool
	// WarnsDamaged is for workers: the ledger knows of damage in the crawl, or in what it relies on.
	WarnsDamaged bool
	Reach        *wire.Reach // likewise
}

// Proto returns the manifest as it is sent between nodes.
func (m Manifest) Proto() *wire.Manifest {
	return &wire.Manifest{Crawl: m.Crawl, Created: m.Created.UnixNano(), Info: m.Info, Head: m.Head, Files: m.Files, SignedIn: m.SignedIn, WarnsDamaged: m.WarnsDamaged, Reach: m.Reach}
}

// ManifestOf is the inverse of Manifest.Proto.
func ManifestOf(p *wire.Manifest) Manifest {
	return Manifest{Crawl: p.Crawl, Created: time.Unix(0, p.Created), Info: p.Info, Head: p.Head, Files: p.Files, SignedIn: p.SignedIn, WarnsDamaged: p.WarnsDamaged, Reach: p.Reach}
}

// A Source reads a crawl's manifest. Each answer is at least as new as the call.
type Source func(ctx context.Context) (Manifest, error)

const (
	// How far a Reader fetches ahead, at most. Polite crawls have many tiny spans.
	aheadSpans = 16
	aheadBytes = 8 << 20

	// A Reader fails after this many attempts in a row that yield nothing.
	readTries  = 8
	retryPause = 50 * time.Millisecond
)

// Reader reads a warcinfo record and then the archive as it was at Open. It
// returns no byte that has not passed a checksum.
type Reader struct {
	ctx     context.Context
	cancel  context.CancelFunc
	store   store.Store
	shared  *Shared // the store, if it is one
	source  Source
	damaged DamageReporter

	crawl   string
	info    []byte
	size    int64
	offset  int64
	files   []*wire.SealedFile
	gaps    []*wire.Gap
	shelves []*wire.Shelf
	tail    []*wire.Span // all that are unsealed, and on no shelf
	spans   []*wire.Span // those of one file, or some of the tail, without a gap

	current []byte  // the bytes from offset on, as far as they are at hand
	piece   []byte  // their memory, if the store is Shared
	ahead   []*read // spans being fetched, in order, from the one in which current ends
	streak  int     // spans read since the last seek; random access fetches nothing ahead
}

// Open starts reading an archive. The Reader is bound to ctx.
func Open(ctx context.Context, s store.Store, source Source) (*Reader, error) {
	r := &Reader{store: s, source: source}
	r.shared, _ = s.(*Shared)
	r.ctx, r.cancel = context.WithCancel(ctx)
	var manifest Manifest
	err := retry(r.ctx, func(int) (err error) {
		manifest, err = r.locate()
		return err
	})
	if err != nil {
		r.cancel()
		return nil, r.damaged.Check(ctx, err)
	}
	r.crawl, r.info, r.size = manifest.Crawl, manifest.info(), manifest.Size()
	return r, nil
}

// A finalError is not worth another try, like that of a Source, which has done its own retrying.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// locate finds out where the archive's bytes lie now.
func (r *Reader) locate() (Manifest, error) {
	m, err := r.source(r.ctx)
	if err != nil {
		return m, finalError{err}
	}
	r.damaged = m.Damaged
	var tail []*wire.Span
	if !pack.AllSealed(m.Head) {
		log, err := pack.ReadLog(r.ctx, r.store, m.Head.Position)
		if err != nil {
			return m, err
		}
		tail, r.shelves = pack.Join(log.Unsealed(m.Head)), log.Shelves(m.Head)
	}
	r.files, r.gaps, r.tail, r.spans = m.Files, m.Head.GetGaps(), tail, nil
	r.drop()
	return m, nil
}

// findSpans makes sure that r.spans holds an offset of the archive.
func (r *Reader) findSpans(at int64) error {
	if len(r.spans) > 0 && r.spans[0].Start <= at && at < spanEnd(r.spans[len(r.spans)-1]) {
		return nil
	}
	file, err := FileAt(r.ctx, r.store, r.files, at)
	if file != nil {
		r.spans, err = Spans(r.ctx, r.store, file)
	}
	if file != nil || err != nil {
		return err
	}
	if len(r.tail)+len(r.gaps) == 0 && len(r.files) > 0 {
		return finalError{ErrThinned}
	}
	spans, err := pack.ReadShelves(r.ctx, r.store, r.shelves, r.gaps, at, at+1)
	if err != nil {
		return err
	}
	if len(spans) == 0 {
		spans = r.tail
	}
	first := sort.Search(len(spans), func(i int) bool { return spanEnd(spans[i]) > at })
	if first == len(spans) || spans[first].Start > at {
		return errMissingSpans(r.crawl, at)
	}
	end := first + 1
	for end < len(spans) && spans[end].Start == spanEnd(spans[end-1]) {
		end++
	}
	r.spans = spans[first:end]
	return nil
}

func errMissingSpans(crawl string, at int64) error {
	return fmt.Errorf("archive of %s has a gap at %d: %w", crawl, at, pack.ErrDamaged)
}

func retry(ctx context.Context, attempt func(try int) error) error {
	var doubt doubt
	for try := 0; ; try++ {
		began := time.Now()
		err := attempt(try)
		if err == nil || try == readTries-1 || errors.As(err, new(finalError)) || doubt.isSettled(began, err) {
			return err
		}
		if try > 0 && store.ColdObject(err) != "" { // It takes hours to come back.
			return err
		}
		// The first repeat comes at once, since most often the bytes have merely moved.
		if !wait.Sleep(ctx, wait.Backoff(try, retryPause, time.Minute)-retryPause) {
			return ctx.Err()
		}
	}
}

// Size is the number of bytes in the stream.
func (r *Reader) Size() int64 { return r.size }

// Read implements io.Reader.
func (r *Reader) Read(p []byte) (int, error) {
	if r.offset >= r.size {
		return 0, io.EOF
	}
	if len(r.current) == 0 {
		if err := retry(r.ctx, r.fill); err != nil {
			if isDamage(err) {
				_ = store.Write(r.ctx, r.store, DamageMark(r.crawl), nil) // or else the next to notice will
			}
			return 0, fmt.Errorf("archive at %d: %w", r.offset, r.damaged.Check(r.ctx, err))
		}
	}
	n := copy(p[:min(int64(len(p)), r.size-r.offset)], r.current)
	r.current = r.current[n:]
	r.offset += int64(n)
	return n, nil
}

// fill sets current to some bytes from offset on.
func (r *Reader) fill(try int) error {
	at := r.offset - int64(len(r.info))
	if at < 0 {
		r.current = r.info[r.offset:]
		return nil
	}
	if try > 0 {
		if _, err := r.locate(); err != nil {
			return err
		}
	}
	if err := r.findSpans(at); err != nil {
		return err
	}
	spans := r.spans[sort.Search(len(r.spans), func(i int) bool { return spanEnd(r.spans[i]) > at }):]
	r.fetchAhead(spans, at)
	data, err := r.await(spans[0])
	if err != nil {
		r.drop()
		if try > 0 && isDamage(err) && pack.InGap(r.gaps, at) {
			return finalError{err} // sealing has found the same, and a download that skips damage may meet thousands
		}
		return err
	}
	r.current = data[at-spans[0].Start:]
	if r.shared != nil {
		r.piece = append(r.piece[:0], r.current[:min(len(r.current), pieceBytes)]...)
		r.current = r.piece
	}
	if at+int64(len(r.current)) == spanEnd(spans[0]) {
		r.ahead[0].cancel()
		r.ahead[0], r.ahead = nil, r.ahead[1:]
		r.streak++
	}
	return nil
}

// fetchAhead has the first of some spans read, which holds at, and some after it, as far as there is memory.
func (r *Reader) fetchAhead(spans []*wire.Span, at int64) {
	for _, span := range spans[len(r.ahead):] {
		if len(r.ahead) > 0 && (len(r.ahead) >= min(aheadSpans, 2*r.streak) || span.Start-at > aheadBytes) {
			return
		}
		next := r.startRead(span)
		if next == nil {
			return
		}
		r.ahead = append(r.ahead, next)
	}
}

// Seek implements io.Seeker. It costs no read if it only skips bytes that are at hand, such as the request between two responses.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.size
	}
	if offset < 0 {
		return 0, errors.New("seek before the start of the archive")
	}
	if skipped := offset - r.offset; 0 <= skipped && skipped <= int64(len(r.current)) {
		r.current = r.current[skipped:]
	} else {
		r.drop()
	}
	r.offset = offset
	return offset, nil
}

// Close stops any reads ahead.
func (r *Reader) Close() error {
	r.cancel()
	return nil
}
