package archive

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

// PieceBytes of a record are read at once for replay. Only a record that fits can be read while its span has other damage.
const PieceBytes = 512 << 10

// Records reads records here and there in any crawls. It is safe for concurrent use.
type Records struct {
	ctx     context.Context
	store   store.Store
	sources func(crawl string) Source
	layouts *lru.Cache

	// busy is held while the store is read. A mutex would stop a simulated clock meanwhile.
	busy chan struct{}
	last *located // whose Reader was used last
	// If all records are needed, damage is what every read fails with once one has met it.
	needsAll bool
	damage   error

	archives sync.Map // by crawl: a *locating
}

// A located archive has a Reader, and what that knew at first.
type located struct {
	*Reader
	files    []*wire.SealedFile
	unsealed []*wire.Span
}

// A locating is the one try at an archive that all its readers wait for. Those of other archives do not.
type locating struct {
	done chan struct{}
	*located
	err error
}

// NewRecords returns Records that are bound to ctx, which must end once they are no longer needed.
func NewRecords(ctx context.Context, s store.Store, sources func(crawl string) Source) *Records {
	return &Records{ctx: ctx, store: s, sources: sources, layouts: lru.New(1 << 20), busy: make(chan struct{}, 1)}
}

// Read fills data with the bytes of a record, from one of them on.
func (r *Records) Read(data []byte, record index.Place, from int64) error {
	a, err := r.locate(record.Crawl)
	if err != nil {
		return err
	}
	if int64(len(data)) == record.Length && r.readAlone(a, data, record) {
		return nil
	}
	r.busy <- struct{}{}
	defer func() { <-r.busy }()
	if r.damage != nil {
		return r.damage
	}
	if r.last != nil && r.last != a { // only one keeps a span in memory
		r.last.drop()
		r.last.piece = nil
	}
	r.last = a
	if _, err = a.Seek(record.Offset+from, io.SeekStart); err == nil {
		_, err = io.ReadFull(a, data)
	}
	if r.needsAll && isDamage(err) {
		r.damage = err
	}
	return err
}

// NeedingAll is for a caller that fails with the first damaged record. It takes seconds to be sure of each, so no further one is waited for.
func (r *Records) NeedingAll() *Records {
	r.needsAll = true
	return r
}

// Records is NewRecords for the index's store.
func (x *Index) Records(ctx context.Context, sources func(crawl string) Source) *Records {
	r := NewRecords(ctx, x.store, sources)
	r.layouts = x.cache
	return r
}

// Reader returns a record, which it reads from the store in pieces of some size.
func (r *Records) Reader(record index.Place, pieceBytes int64) io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(recordAt{r, record}, 0, record.Length), int(min(record.Length, pieceBytes)))
}

type recordAt struct {
	records *Records
	place   index.Place
}

func (r recordAt) ReadAt(data []byte, from int64) (int, error) {
	if err := r.records.Read(data, r.place, from); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (r *Records) locate(crawl string) (*located, error) {
	entry, begun := r.archives.LoadOrStore(crawl, &locating{done: make(chan struct{})})
	l := entry.(*locating)
	if !begun {
		if l.located, l.err = r.open(crawl); l.err != nil {
			r.archives.Delete(crawl)
		}
		close(l.done)
	}
	<-l.done
	return l.located, l.err
}

func (r *Records) open(crawl string) (*located, error) {
	reader, err := Open(r.ctx, r.store, r.sources(crawl))
	if err != nil {
		return nil, err
	}
	return &located{reader, reader.files, reader.tail}, nil
}

// readAlone reads no more than one record, where a Reader would read a whole span for the
// sake of its checksum. The record's own checksum and header stand in for that. It reports whether all went well.
func (r *Records) readAlone(a *located, data []byte, record index.Place) bool {
	at := record.Offset - int64(len(a.info))
	if span := spanAt(a.unsealed, at); span != nil {
		return readMember(r.ctx, r.store, span.Ref.Object, span.Ref.Offset+at-span.Start, data, soundIn(span.Ref.Object, record)) == nil
	}
	file, err := fileAt(r.ctx, r.store, r.layouts, a.files, at)
	if file == nil || err != nil {
		return false
	}
	object, offset, err := placeIn(r.ctx, r.store, r.layouts, file, at)
	return err == nil && readMember(r.ctx, r.store, object, offset, data, soundIn(object, record)) == nil
}

// soundIn returns the test for a record of an object.
func soundIn(object string, record index.Place) func([]byte) bool {
	return func(data []byte) bool { return isSoundIn(object, record, bytes.NewReader(data)) }
}

func isSoundIn(object string, record index.Place, data io.Reader) bool {
	return warc.UnpacksFrom(data, !pack.IsImported(object), record.Names)
}
