package archive

// A holder reads pages of its own crawl again, most of which are not sealed yet. A View would keep all their
// entries, which can take tens of megabytes for one crawl. So this keeps only a hash of each URL, and what it takes to read the record.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
)

// errBehind says that the ledger's copy in the store lacks the latest commit. That takes a moment.
var errBehind = errors.New("the archive is not yet as long as was committed")

// An Own is the index of an archive at one moment, for its crawl's holder. It passes over gaps.
// After an error, open another: the records may have been moved. It is safe for concurrent use.
type Own struct {
	sealed *View
	runs   [][]*wire.Span // the unsealed records
	places []urlPlace     // of their entries, by hash
}

type urlPlace struct {
	hash  uint64
	end   int64  // of the URL's record
	entry string // encoded, without its long texts
}

const urlPlaceBytes = 32

// ownPlaces are those of the records up to an offset. The cache has them under an ownKey.
type ownPlaces struct {
	end    int64
	places []urlPlace
}

type ownKey string

// Own waits a moment, if it must, for an archive to be as long as its holder knows it to be.
func (x *Index) Own(ctx context.Context, source Source, archiveBytes int64) (*Own, error) {
	var m Manifest
	err := retry(ctx, func(int) (err error) {
		if m, err = source(ctx); err != nil {
			return finalError{err}
		} else if m.Head.GetPosition().GetArchiveBytes() < archiveBytes {
			return errBehind
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	o := &Own{sealed: &View{Version: m.Size(), index: x, source: source, crawl: m.Crawl, base: int64(len(m.info()))}}
	if err := o.sealed.addFiles(ctx, m.Files); err != nil || pack.AllSealed(m.Head) {
		return o, err
	}
	log, err := pack.ReadLog(ctx, x.store, m.Head.Position)
	if err != nil {
		return nil, err
	}
	o.runs = wholeRuns(slices.DeleteFunc(log.Unsealed(m.Head), func(s *wire.Span) bool { return s.Start < m.Head.SealedBytes }))
	return o, o.findPlaces(ctx, o.sealed.base+m.Head.SealedBytes)
}

// findPlaces reads the entries that an earlier Own has not, and forgets those that have been sealed since.
func (o *Own) findPlaces(ctx context.Context, sealedEnd int64) error {
	cache, key := o.sealed.index.cache, ownKey(o.sealed.crawl)
	known, _ := cache.Get(key).(ownPlaces)
	if o.places = known.places; len(o.runsAfter(known.end)) == 0 {
		return nil
	}
	known.places = slices.DeleteFunc(slices.Clone(known.places), func(p urlPlace) bool { return p.end <= sealedEnd })
	err := o.eachUnsealed(ctx, known.end, func(e index.Entry) bool {
		slim := index.Entry{
			Time: e.Time, Status: e.Status, Bytes: e.Bytes, MIME: e.MIME, Offset: e.Offset, Length: e.Length,
			Truncated: e.Truncated, Failure: e.Failure, Detail: e.Detail[:min(len(e.Detail), 32)], Original: e.Original,
			Kind: e.Kind, Seed: e.Seed,
		}
		known.end, known.places = e.End(), append(known.places, urlPlace{xxh3.HashString(e.Name()), e.End(), string(slim.Append(nil))})
		return true
	})
	slices.SortFunc(known.places, func(a, b urlPlace) int { return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(b.end, a.end)) })
	bytes := cap(known.places) * urlPlaceBytes
	for _, place := range known.places {
		bytes += len(place.entry)
	}
	cache.Put(key, known, int64(bytes))
	o.places = known.places
	return err
}

// runsAfter returns those that end after an offset of the WARC.
func (o *Own) runsAfter(offset int64) [][]*wire.Span {
	return o.runs[sort.Search(len(o.runs), func(i int) bool { return o.sealed.base+spanEnd(o.runs[i][len(o.runs[i])-1]) > offset }):]
}

// eachUnsealed calls see with the entries that end after an offset of the WARC, until it reports false.
func (o *Own) eachUnsealed(ctx context.Context, after int64, see func(index.Entry) bool) error {
	for runs, stride := o.runsAfter(after), 1; len(runs) > 0; stride = parallelReads {
		batches := make([]*index.Batch, min(stride, len(runs)))
		var reads contain.Group
		for i, run := range runs[:len(batches)] {
			batches[i] = index.NewBatch(o.sealed.base + run[0].Start)
			reads.Go(func() error { return o.readRun(ctx, batches[i], run) })
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for _, batch := range batches {
			for row := range index.Each(index.WithoutBuilt(batch.Rows(index.NumberKey(index.ByOffset, after+1), o.sealed.Version))) {
				if !see(index.Decode(row.Value)) {
					return nil
				}
			}
		}
		runs = runs[len(batches):]
	}
	return nil
}

// readRun adds nothing to the batch if the run is damaged. Sealing will leave a gap there, and warn of it.
func (o *Own) readRun(ctx context.Context, batch *index.Batch, run []*wire.Span) error {
	entries, err := o.sealed.index.readEntries(ctx, run, nil)
	if err == nil {
		err = addRun(batch, o.sealed.base, run, entries)
	}
	if isDamage(err) && o.stillLiesIn(ctx, run[len(run)-1]) {
		return nil
	}
	return err
}

// stillLiesIn tells a span that is lost from one that has been copied elsewhere and collected.
func (o *Own) stillLiesIn(ctx context.Context, span *wire.Span) bool {
	m, err := o.sealed.source(ctx)
	if err != nil || pack.AllSealed(m.Head) {
		return false
	}
	log, err := pack.ReadLog(ctx, o.sealed.index.store, m.Head.Position)
	return err == nil && slices.ContainsFunc(log.Unsealed(m.Head), func(s *wire.Span) bool { return s.Ref.Object == span.Ref.Object })
}

// Find returns the latest entry of exactly this URL or name, which is empty if there is none. It may lack what only a log needs.
func (o *Own) Find(ctx context.Context, url string) (index.Entry, error) {
	wanted := index.Named(url)
	if i, ok := slices.BinarySearchFunc(o.places, xxh3.HashString(wanted.Name()), func(p urlPlace, hash uint64) int { return cmp.Compare(p.hash, hash) }); ok {
		found := index.Decode(o.places[i].entry)
		found.URL = wanted.URL
		return found, nil
	}
	found, _, err := o.sealed.latest(ctx, url)
	return found, err
}

// List returns up to n entries of the records between two offsets of the archive, and the offset from which to go on.
func (o *Own) List(ctx context.Context, from, until int64, n int) (entries []index.Entry, end int64, err error) {
	base, more := o.sealed.base, true
	add := func(e index.Entry) bool {
		if more = len(entries) < n && e.End() <= base+until; more {
			entries = append(entries, e)
		}
		return more
	}
	for row, err := range index.Each(o.sealed.Rows(ctx, index.NumberKey(index.ByOffset, base+from+1))) {
		if err != nil {
			return nil, 0, err
		} else if !add(index.Decode(strings.Clone(row.Value))) {
			break
		}
	}
	if more {
		err = o.eachUnsealed(ctx, base+from, add)
	}
	if len(entries) == n {
		until = entries[n-1].End() - base
	}
	return entries, until, err
}
