// Package archive turns what a crawl has committed into files for people.
//
// A crawl's archive is one stream of WARC records that only ever grows: first
// the part that has been sealed into ordinary WARC files, then the spans that
// still lie in packs. Sealing and repacking move bytes without changing their
// offsets, so a reader whose pack has been collected just looks the offset up again.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sort"
	"time"

	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Manifest is what the ledger says of one archive at one moment.
type Manifest struct {
	Crawl   string
	Created time.Time
	Head    *wire.Head
	Files   []*wire.SealedFile // in order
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
	ctx    context.Context
	cancel context.CancelFunc
	store  store.Store
	source Source

	info   []byte
	size   int64
	offset int64
	spans  []*wire.Span

	current []byte  // the bytes from offset on, as far as they are at hand
	ahead   []*read // spans being fetched, in order, from the one after current
	streak  int     // spans read since the last seek; random access fetches nothing ahead
}

type read struct {
	span *wire.Span
	done chan struct{}
	data []byte
	err  error
}

// Open starts reading an archive. The Reader is bound to ctx.
func Open(ctx context.Context, s store.Store, source Source) (*Reader, error) {
	r := &Reader{store: s, source: source}
	r.ctx, r.cancel = context.WithCancel(ctx)
	var manifest Manifest
	err := r.retry(func(int) (err error) {
		manifest, err = r.locate()
		return err
	})
	if err != nil {
		r.cancel()
		return nil, err
	}
	r.info, r.size = manifest.info(), manifest.Size()
	return r, nil
}

// sourceError marks a failure of the Source, which has done its own retrying.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// locate finds out where the archive's bytes lie now.
func (r *Reader) locate() (Manifest, error) {
	manifest, err := r.source(r.ctx)
	if err != nil {
		return manifest, sourceError{err}
	}
	spans, err := manifest.spans(r.ctx, r.store)
	if err == nil {
		r.spans = spans
	}
	return manifest, err
}

func (m Manifest) spans(ctx context.Context, s store.Store) ([]*wire.Span, error) {
	var spans []*wire.Span
	for _, file := range m.Files {
		for _, span := range pack.Split(file.Object, file.HeaderBytes, file.Length, file.Crcs) {
			span.Start += file.Start
			spans = append(spans, span)
		}
	}
	position := m.Head.GetPosition()
	if m.Head.GetSealedBytes() < position.GetArchiveBytes() {
		log, err := pack.ReadLog(ctx, s, position)
		if err != nil {
			return nil, err
		}
		spans = append(spans, pack.Join(log.Spans(m.Head.SealedBytes))...)
	}
	var end int64
	for _, span := range spans {
		if span.Start != end {
			break
		}
		end += span.Ref.Length
	}
	if end != position.GetArchiveBytes() {
		return nil, fmt.Errorf("archive of %s has a gap at %d: %w", m.Crawl, end, pack.ErrDamaged)
	}
	return spans, nil
}

func (r *Reader) retry(attempt func(try int) error) error {
	for try := 0; ; try++ {
		err := attempt(try)
		if err == nil || try == readTries-1 || errors.As(err, new(sourceError)) {
			return err
		}
		if !wait.Sleep(r.ctx, retryPause<<try-retryPause) {
			return r.ctx.Err()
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
		if err := r.retry(r.fill); err != nil {
			return 0, fmt.Errorf("archive at %d: %w", r.offset, err)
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
	r.fetchAhead(at)
	next := r.ahead[0]
	r.ahead = r.ahead[1:]
	<-next.done
	if next.err != nil {
		r.ahead, r.streak = nil, 0 // they begin after this span, which has yet to be read
		return next.err
	}
	r.current = next.data[at-next.span.Start:]
	r.streak++
	return nil
}

// fetchAhead makes sure that the span which holds at is being read, and some after it.
func (r *Reader) fetchAhead(at int64) {
	first := sort.Search(len(r.spans), func(i int) bool { return r.spans[i].Start > at }) - 1
	for _, span := range r.spans[first+len(r.ahead):] {
		if len(r.ahead) > 0 && (len(r.ahead) >= min(aheadSpans, 2*r.streak) || span.Start-at > aheadBytes) {
			return
		}
		next := &read{span: span, done: make(chan struct{})}
		r.ahead = append(r.ahead, next)
		go func() {
			defer close(next.done)
			next.data, next.err = pack.Read(r.ctx, r.store, span.Ref)
		}()
	}
}

// Seek implements io.Seeker.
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
	if offset != r.offset {
		r.offset, r.current, r.ahead, r.streak = offset, nil, nil, 0
	}
	return offset, nil
}

// Close stops any reads ahead.
func (r *Reader) Close() error {
	r.cancel()
	return nil
}
