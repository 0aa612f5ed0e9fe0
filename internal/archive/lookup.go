package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxMatches bounds what a lookup keeps of one table. For keys that have more, see crowd.go.
	maxMatches = 1000
	// scanTimeout bounds the indexing of a file that has none, which nobody may be waiting for.
	scanTimeout = time.Hour
)

// An Index reads the indexes of any archives. A sealed file or a volume has a table in the store. The
// entries of unsealed records are gathered from their spans, and kept for the next call.
// It is safe for concurrent use.
type Index struct {
	store     store.Store
	cache     *lru.Cache
	tailReads *wait.Paces // the bytes of unsealed entries that a tenant's Earliers may read
	tables    index.Reader

	mu       sync.Mutex // makes one tail for each key
	late     contain.Flights
	crowds   contain.Flights
	scanning *semaphore.Weighted // held by whoever reads records for lack of their entries
}

// NewIndex returns an Index that keeps about cacheBytes between calls.
func NewIndex(s store.Store, cacheBytes int64) *Index {
	cache := lru.New(cacheBytes)
	tailBytes := cacheBytes / 8 // Entries take several times as much in the cache as they do in the store.
	tailReads := &wait.Paces{PerSecond: rate.Limit(float64(tailBytes) / earlierPatience.Seconds()), Burst: int(tailBytes)}
	return &Index{store: s, cache: cache, tailReads: tailReads, tables: index.NewReader(s, cache), scanning: semaphore.NewWeighted(1)}
}

// Cache returns what the index keeps between calls, so that its owner can change the bound.
func (x *Index) Cache() *lru.Cache { return x.cache }

// Find returns the latest entry of exactly this URL, which must be normalised, or of the POST with this index.Entry.Name.
func (x *Index) Find(ctx context.Context, source Source, url string) (latest index.Entry, found bool, _ error) {
	v, err := x.Latest(ctx, source)
	if err != nil {
		return latest, false, err
	}
	return v.latest(ctx, url)
}

func (v *View) latest(ctx context.Context, url string) (latest index.Entry, found bool, _ error) {
	wanted := index.Named(url)
	entries, err := v.Lookup(ctx, wanted.ReplayURL())
	if errors.Is(err, ErrCommonKey) {
		entries, err = v.lookUpInCrowd(ctx, wanted)
	}
	for _, e := range entries {
		if e.Name() == wanted.Name() && e.Offset > latest.Offset {
			latest, found = e, true
		}
	}
	return latest, found, err
}

// Logged returns an entry from a lookup with what only a log needs, such as its title and the URL that led to it.
func (v *View) Logged(ctx context.Context, e *index.Entry) (logged index.Entry, found bool, _ error) {
	for row, err := range index.Each(v.Rows(ctx, index.NumberKey(index.ByOffset, e.End()))) {
		if err != nil {
			return logged, false, err
		}
		logged = index.Decode(row.Value)
		return logged, logged.Offset == e.Offset && logged.URL == e.URL, nil
	}
	return logged, false, nil
}

// FindLogged returns the latest entry of exactly this URL, as Logged has it.
func (v *View) FindLogged(ctx context.Context, url string) (index.Entry, bool, error) {
	e, found, err := v.latest(ctx, url)
	if !found || err != nil {
		return e, false, err
	}
	return v.Logged(ctx, &e)
}

// Latest returns a view for lookups. It passes over gaps, whose records cannot be read.
func (x *Index) Latest(ctx context.Context, source Source) (*View, error) {
	v := &View{index: x, source: source, skipGaps: true}
	return v, v.open(ctx)
}

// Lookup returns the entries of all URLs that a replay tool takes for the same as this one, oldest
// first, or else ErrCommonKey. They lack what only a log needs.
func (v *View) Lookup(ctx context.Context, url string) ([]index.Entry, error) {
	prefix, found := index.URLPrefix(url), make([][]index.Entry, len(v.stretches))
	reads, ctx := contain.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for i, p := range v.stretches {
		reads.Go(func() error {
			for row, err := range index.Each(v.lookup(ctx, p, prefix)) {
				if err != nil || !strings.HasPrefix(row.Key, prefix) {
					return err
				}
				if len(found[i]) == maxMatches {
					return ErrCommonKey
				}
				// A copy, or the entry would keep its whole block alive.
				if e := index.Decode(strings.Clone(row.Value)); e.End() <= v.Version {
					found[i] = append(found[i], e)
				}
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	entries := slices.Concat(found...)
	slices.SortFunc(entries, func(a, b index.Entry) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Offset, b.Offset)) })
	return entries, nil
}

// A tail is the entries of unsealed records, from some offset of an archive on.
type tail struct {
	*index.Batch
	reading *semaphore.Weighted // held by whoever extends it
}

type tailKey struct {
	crawl string
	start int64
}

// unsealed returns the entries of the records between two offsets of the archive, and perhaps of later ones.
func (x *Index) unsealed(ctx context.Context, m Manifest, base, start, end int64) (*index.Batch, error) {
	key := tailKey{m.Crawl, start}
	x.mu.Lock()
	t, ok := x.cache.Get(key).(*tail)
	if !ok {
		t = &tail{index.NewBatch(base + start), semaphore.NewWeighted(1)}
		x.cache.Put(key, t, 0)
	}
	x.mu.Unlock()
	if have, _ := t.Extent(); have >= base+end {
		return t.Batch, nil
	}
	if err := t.reading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.reading.Release(1)
	err := x.extend(ctx, t.Batch, m, base, end)
	_, bytes := t.Extent()
	x.cache.Put(key, t, bytes)
	return t.Batch, err
}

func (x *Index) extend(ctx context.Context, batch *index.Batch, m Manifest, base, end int64) error {
	have, _ := batch.Extent()
	if have >= base+end {
		return nil
	}
	log, err := pack.ReadLog(ctx, x.store, m.Head.Position)
	if err != nil {
		return err
	}
	spans, err := log.Between(ctx, x.store, m.Head, have-base, end)
	if err != nil {
		return err
	}
	for runs := range slices.Chunk(wholeRuns(pack.Join(spans)), parallelReads) {
		entries := make([][]byte, len(runs))
		var reads contain.Group
		for i, run := range runs {
			reads.Go(func() (err error) {
				entries[i], err = x.readEntries(ctx, run, m.Title)
				return err
			})
		}
		err := reads.Wait()
		for i := 0; err == nil && i < len(runs); i++ {
			err = addRun(batch, base, runs[i], entries[i])
		}
		if err != nil {
			return err
		}
	}
	if have, _ = batch.Extent(); have < base+end {
		return errMissingSpans(m.Crawl, have-base)
	}
	return nil
}

// wholeRuns divides spans where records end. The last span of each run has its entries.
func wholeRuns(spans []*wire.Span) (runs [][]*wire.Span) {
	first := 0
	for i, span := range spans {
		if !span.Continued {
			runs, first = append(runs, spans[first:i+1]), i+1
		}
	}
	return runs
}

func addRun(batch *index.Batch, base int64, run []*wire.Span, entries []byte) error {
	return batch.Add(base+run[0].Start, base+spanEnd(run[len(run)-1]), entries)
}

// readEntries turns to a run's records if it has no entries, or they are damaged.
func (x *Index) readEntries(ctx context.Context, run []*wire.Span, title index.TitleFinder) ([]byte, error) {
	if ref := pack.Entries(run[len(run)-1]); ref != nil {
		entries, err := pack.Read(ctx, x.store, ref)
		if lost := errors.Is(err, pack.ErrDamaged) || isDamage(err) && inExtent(run[0]); !lost {
			return entries, err
		}
	}
	return x.scan(ctx, run, title)
}

// scan does one run at a time, so that old archives take no more than one core.
func (x *Index) scan(ctx context.Context, run []*wire.Span, title index.TitleFinder) ([]byte, error) {
	if err := x.scanning.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer x.scanning.Release(1)
	records := &spanReader{ctx: ctx, store: x.store, spans: run}
	if pack.IsImported(run[0].Ref.Object) {
		return index.ScanImported(records, title)
	}
	return index.Scan(records)
}

// A spanReader reads spans one after another.
type spanReader struct {
	ctx     context.Context
	store   store.Store
	spans   []*wire.Span
	current []byte
}

func (r *spanReader) Read(p []byte) (n int, err error) {
	if len(r.current) == 0 {
		if len(r.spans) == 0 {
			return 0, io.EOF
		}
		r.current, err = pack.Read(r.ctx, r.store, r.spans[0].Ref)
		if err != nil {
			return 0, err
		}
		r.spans = r.spans[1:]
	}
	n = copy(p, r.current)
	r.current = r.current[n:]
	return n, nil
}

type damagedKey string

// hasTable is false also for a table that this node has lately found damaged. A view then turns to
// a volume's parts, or has a file's table made again, so damage to an index fails only the calls that meet it.
func (x *Index) hasTable(file *wire.SealedFile) bool {
	return file.Index != nil && !x.isDamaged(file.Index)
}

// listingRest is how long a damaged listing is left alone. Nothing can make it again, so it may have been restored by then.
const listingRest = 30 * time.Second

func (x *Index) isDamaged(root *wire.Ref) bool {
	at, found := x.cache.Get(damagedKey(root.Object)).(time.Time)
	return found && (!strings.Contains(root.Object, "/listing-") || time.Since(at) < listingRest)
}

// tableRows yields the rows of a file's table. If that is damaged, it also blames the volume through which the file was found.
func (v *View) tableRows(ctx context.Context, file *wire.SealedFile, from string, through *wire.SealedFile) index.Rows {
	return v.blaming(ctx, file, through, func(root *wire.Ref) index.Rows { return v.index.tables.Rows(ctx, root, from) })
}

// tableRowsBefore is tableRows for index.Reader.RowsBefore.
func (v *View) tableRowsBefore(ctx context.Context, file *wire.SealedFile, until string, through *wire.SealedFile) index.Rows {
	return v.blaming(ctx, file, through, func(root *wire.Ref) index.Rows { return v.index.tables.RowsBefore(ctx, root, until) })
}

func (v *View) blaming(ctx context.Context, file, through *wire.SealedFile, read func(root *wire.Ref) index.Rows) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		file := v.unlessTall(ctx, file)
		for rows, err := range read(file.Index) {
			if isDamage(err) {
				v.index.cache.Put(damagedKey(file.Index.Object), time.Now(), 0)
				v.index.cache.Put(damagedKey(through.Index.Object), time.Now(), 0)
				err = fmt.Errorf("%w: %w", ErrIndexDamaged, v.damaged.Check(ctx, err))
			}
			if !yield(rows, err) {
				return
			}
		}
	}
}

type lateKey string

// serves reports whether a late table need not be made again.
func (x *Index) serves(root *wire.Ref) bool {
	return !x.isDamaged(root) && !x.tables.IsKnownAsTall(root)
}

// lateTable returns the table of a file that was sealed without one, or whose own is damaged or tall. The first node that needs it reads the file,
// and leaves the table beside it for all. That goes on after giveUp has delivered, when it returns nil.
func (v *View) lateTable(ctx context.Context, file *wire.SealedFile) (*wire.Ref, error) {
	x, base, title := v.index, v.base, v.title
	if root, ok := x.cache.Get(lateKey(file.Object)).(*wire.Ref); ok && x.serves(root) {
		return root, nil
	}
	done := x.late.DoChan(file.Object, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), scanTimeout)
		defer cancel()
		root, err := x.findOrMakeTable(ctx, file, base, title)
		if err == nil {
			x.cache.Put(lateKey(file.Object), root, int64(proto.Size(root)))
		}
		return root, err
	})
	select {
	case result := <-done:
		root, _ := result.Val.(*wire.Ref)
		return root, result.Err
	case <-v.giveUp:
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// findOrMakeTable keeps the table's root under a name that every node knows. Two that race write
// different bytes there, against the store's rule, but either is right and either table stays.
func (x *Index) findOrMakeTable(ctx context.Context, file *wire.SealedFile, base int64, title index.TitleFinder) (*wire.Ref, error) {
	name, root := file.Object+".root", new(wire.Ref)
	data, err := store.Read(ctx, x.store, name)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return nil, err
	}
	if proto.Unmarshal(data, root) == nil && strings.HasPrefix(root.Object, file.Object) && x.serves(root) {
		return root, nil
	}
	replaces := err == nil
	var batch *index.Batch
	if x.hasTable(file) {
		batch, err = x.rowsOfTall(ctx, file, base)
	} else {
		batch, err = x.scanFile(ctx, file, base, title)
	}
	if err == nil {
		root, err = index.NewWriter(ctx, x.store, file.Object+".index-"+rand.Text(), func(work func()) { work() }).Write(batch.AllRows()...)
	}
	if err == nil {
		data, err = proto.Marshal(root)
	}
	if err == nil && replaces {
		err = x.store.Delete(ctx, name)
	}
	if err != nil {
		return nil, err
	}
	return root, store.Write(ctx, x.store, name, data)
}

func (x *Index) scanFile(ctx context.Context, file *wire.SealedFile, base int64, title index.TitleFinder) (*index.Batch, error) {
	spans, err := Spans(ctx, x.store, file)
	if err != nil {
		return nil, err
	}
	batch := index.NewBatch(base + file.Start)
	entries, err := x.scan(ctx, spans, title)
	if err == nil {
		err = addRun(batch, base, spans, entries)
	}
	return batch, err
}
