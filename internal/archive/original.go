package archive

// A revisit throws away a page that is at hand. So the copy that it names is read first, or
// damage that nobody has noticed would cost every later crawl of the chain that page too.

import (
	"context"
	"errors"
	"io"
	"sort"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A sealed record is judged as its readers will: by itself up to PieceBytes, and otherwise by the checksums of the spans
	// that it lies in. So is one with a payload of over aloneBytes, which would take too long to inflate.
	aloneBytes = 1 << 20
	// checkedPerSecond is the least speed at which a large record is waited for.
	checkedPerSecond = 8 << 20
	// checkedLife is how long a span that has been read counts as sound.
	checkedLife = time.Minute
)

// Holds reports whether one of the crawl's records can be read, and is sound. Like Find, it fails only if it has tried.
func (e *Earlier) Holds(ctx context.Context, record index.Place, payloadBytes int64) (bool, error) {
	if !e.mayTry() {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, earlierPatience+time.Duration(record.Length/checkedPerSecond)*time.Second)
	defer cancel()
	err := e.check(ctx, earlierLife, record, payloadBytes)
	if isDamage(err) { // it may have been sealed or repacked, or be later than the manifest
		err = e.check(ctx, retryPause, record, payloadBytes)
	}
	if isDamage(err) {
		e.confirmed.Do(func() { contain.Go(func() { e.confirm(context.WithoutCancel(ctx), record) }) })
		e.noteOutcome(nil) // the other records may be sound
		return false, nil
	}
	e.noteOutcome(err)
	return err == nil, err
}

// confirm has a Reader read a record that seems damaged. That takes seconds to be sure, and then reports it.
func (e *Earlier) confirm(ctx context.Context, record index.Place) {
	ctx, cancel := context.WithTimeout(ctx, checkedLife)
	defer cancel()
	if r, err := Open(ctx, e.index.store, e.source); err == nil && r.damaged != nil {
		_, _ = r.Seek(record.Offset, io.SeekStart) // it fails only before the start
		_, _ = io.CopyN(io.Discard, r, record.Length)
	}
}

func (e *Earlier) check(ctx context.Context, age time.Duration, record index.Place, payloadBytes int64) error {
	m, spans, err := e.layout(ctx, age)
	if err != nil {
		return err
	}
	at := record.Offset - int64(len(m.info()))
	file, err := fileAt(ctx, e.index.store, e.index.cache, m.Files, at)
	if err != nil {
		return err
	}
	if file != nil && payloadBytes <= aloneBytes && record.Length <= PieceBytes {
		object, offset, err := placeIn(ctx, e.index.store, e.index.cache, file, at)
		if err != nil {
			return err
		}
		return e.index.checkMember(ctx, object, offset, record)
	} else if file != nil {
		if spans, err = cachedSpans(ctx, e.index.store, e.index.cache, file); err != nil {
			return err
		}
	}
	for end := at + record.Length; at < end; {
		span := spanAt(spans, at)
		if span == nil {
			return errMissingSpans(m.Crawl, at)
		}
		if err := e.index.checkSpan(ctx, span.Ref); err != nil {
			return err
		}
		at = spanEnd(span)
	}
	return nil
}

type partsKey string

// fileAt is FileAt with volumes' lists from the cache.
func fileAt(ctx context.Context, s store.Store, cache *lru.Cache, among []*wire.SealedFile, at int64) (*wire.SealedFile, error) {
	i := sort.Search(len(among), func(i int) bool { return fileEnd(among[i]) > at })
	if i == len(among) || among[i].Start > at {
		return nil, nil
	}
	file := among[i]
	if file.Parts == nil {
		return file, nil
	}
	parts, ok := cache.Get(partsKey(file.Object)).([]*wire.SealedFile)
	if !ok {
		var err error
		if parts, err = readParts(ctx, s, file); err != nil {
			return nil, err
		}
		cache.Put(partsKey(file.Object), parts, 4*file.Parts.Length)
	}
	return fileAt(ctx, s, cache, parts, at)
}

// A checkedReader keeps a failure of the store apart from what its bytes turn out to be.
type checkedReader struct {
	io.Reader
	crc uint32
	err error
}

func (r *checkedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if r.crc = pack.Checksum(r.crc, p[:n]); err != io.EOF {
		r.err = err
	}
	return n, err
}

// checkRange holds none of the bytes in memory, since the pages of many crawls may be waiting for it.
func (x *Index) checkRange(ctx context.Context, object string, offset, length int64, sound func(*checkedReader) bool) error {
	body, err := x.store.Get(ctx, object, offset, length)
	if err == nil {
		defer body.Close()
		r := &checkedReader{Reader: body}
		if sound(r) {
			return nil
		}
		err = r.err
	}
	if err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
		return pack.ErrDamaged
	}
	return err
}

func (x *Index) checkMember(ctx context.Context, object string, offset int64, record index.Place) error {
	return x.checkRange(ctx, object, offset, record.Length, func(r *checkedReader) bool {
		return isSoundIn(object, record, r)
	})
}

type checkedKey struct {
	object string
	offset int64
}

func (x *Index) checkSpan(ctx context.Context, ref *wire.Ref) error {
	key := checkedKey{ref.Object, ref.Offset}
	if at, ok := x.cache.Get(key).(time.Time); ok && time.Since(at) < checkedLife {
		return nil
	}
	err := x.checkRange(ctx, ref.Object, ref.Offset, ref.Length, func(r *checkedReader) bool {
		_, err := io.Copy(io.Discard, r)
		return err == nil && r.crc == ref.Crc
	})
	if err == nil {
		x.cache.Put(key, time.Now(), int64(len(ref.Object)))
	}
	return err
}
