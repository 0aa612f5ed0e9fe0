package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrNoVersion is for a length that the WARC never had.
var ErrNoVersion = errors.New("the archive has no such version")

// Unindexed is the error of an archive with files from before there were indexes, while they are being read.
type Unindexed struct{ Version int64 } // the latest that can be viewed already

func (u *Unindexed) Error() string {
	return fmt.Sprintf("the archive is indexed only up to %d", u.Version)
}

// A View is the index of an archive as it was when its WARC had a certain length. Its rows
// are the same however much of that has been sealed or merged since. It is safe for concurrent use.
type View struct {
	Version int64

	index    *Index
	source   Source
	giveUp   <-chan time.Time
	compute  func(work func()) error
	skipGaps bool

	damaged   DamageReporter
	title     index.TitleFinder
	crawl     string
	base      int64 // the length of the warcinfo record
	stretches []stretch
	hasDoubts bool
}

// A stretch is a run of the WARC, and where its index is: in a table, or in a batch.
type stretch struct {
	start, end int64
	file       *wire.SealedFile // with its Index
	batch      *index.Batch     // it may go on beyond end
}

// View returns a version of an archive's index. It fails with *Unindexed if giveUp delivers while it waits for old files to be read.
// A version that ends within a sealed file needs that file's rows made anew. Unless compute is nil, it runs each piece of that work.
func (x *Index) View(ctx context.Context, source Source, version int64, giveUp <-chan time.Time, compute func(work func()) error) (*View, error) {
	v := &View{Version: version, index: x, source: source, giveUp: giveUp, compute: compute}
	if version <= 0 {
		return nil, ErrNoVersion
	}
	return v, v.open(ctx)
}

// open finds the stretches of the view's version, or of the latest if that is zero.
func (v *View) open(ctx context.Context) error {
	if v.compute == nil {
		v.compute = func(work func()) error { work(); return nil }
	}
	err := retry(ctx, func(int) error {
		m, err := v.source(ctx)
		if err != nil {
			return finalError{err}
		}
		v.crawl, v.base, v.stretches = m.Crawl, int64(len(m.info())), nil
		v.damaged, v.title, v.hasDoubts = m.Damaged, m.Title, hasDoubts(m.Head.GetPosition())
		end := m.Head.GetPosition().GetArchiveBytes()
		v.Version = cmp.Or(v.Version, v.base+end)
		unsealed := []*wire.Gap{{Start: m.Head.GetSealedBytes(), Length: end - m.Head.GetSealedBytes()}}
		if !v.skipGaps {
			unsealed = append(unsealed, m.Head.GetGaps()...)
		}
		if err := v.addUnsealed(ctx, m, unsealed); err != nil {
			return err
		}
		if err := v.addFiles(ctx, m.Files); err != nil {
			return finalError{err} // these never move
		}
		slices.SortFunc(v.stretches, func(a, b stretch) int { return cmp.Compare(a.start, b.start) })
		if !v.skipGaps && v.Version != v.base && !slices.ContainsFunc(v.stretches, v.endsWith) {
			return finalError{ErrNoVersion}
		}
		return nil
	})
	return v.damaged.Check(ctx, err)
}

func (v *View) endsWith(p stretch) bool {
	return p.end == v.Version && (p.batch == nil || p.batch.EndsRecord(p.end))
}

func (v *View) addUnsealed(ctx context.Context, m Manifest, runs []*wire.Gap) error {
	for _, run := range runs {
		p := stretch{start: v.base + run.Start, end: min(v.Version, v.base+run.Start+run.Length)}
		if p.start >= p.end {
			continue
		}
		var err error
		p.batch, err = v.index.unsealed(ctx, m, v.base, run.Start, run.Start+run.Length)
		if err != nil {
			return err
		}
		v.stretches = append(v.stretches, p)
	}
	return nil
}

// addFiles uses the largest volumes that it can.
func (v *View) addFiles(ctx context.Context, files []*wire.SealedFile) error {
	if hasListing(files) {
		return v.addListing(ctx, files)
	}
	for _, file := range files {
		var err error
		switch p := (stretch{start: v.base + file.Start, end: v.base + fileEnd(file), file: file}); {
		case p.start >= v.Version:
		case file.Parts == nil:
			err = v.addFile(ctx, p)
		default:
			err = v.addVolume(ctx, p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *View) addVolume(ctx context.Context, p stretch) error {
	if p.end <= v.Version {
		if isWhole, err := v.index.hasWholeTable(ctx, p.file); err != nil {
			return err
		} else if isWhole {
			v.stretches = append(v.stretches, p)
			return nil
		}
	}
	parts, err := readParts(ctx, v.index.store, p.file)
	if err != nil {
		return err
	}
	return v.addFiles(ctx, parts)
}

func withTable(file *wire.SealedFile, root *wire.Ref) *wire.SealedFile {
	file = proto.CloneOf(file)
	file.Index = root
	return file
}

func (v *View) addFile(ctx context.Context, p stretch) error {
	if !v.index.hasTable(p.file) {
		root, err := v.lateTable(ctx, p.file)
		if root == nil || err != nil {
			return cmp.Or[error](err, &Unindexed{p.start})
		}
		p.file = withTable(p.file, root)
	}
	if p.end > v.Version { // only rows by offset can be cut off there, so the others are made anew
		p.batch = index.NewBatch(p.start)
		for rows, err := range v.tableRows(ctx, p.file, index.ByOffset, p.file) {
			if err == nil {
				err = v.compute(func() {
					for _, row := range rows {
						p.batch.AddRow(row)
					}
				})
			}
			if err != nil {
				return err
			}
		}
		p.end, p.file = v.Version, nil
	}
	v.stretches = append(v.stretches, p)
	return nil
}

// Rows yields the rows of one kind, from a key on. Those of the kind Busiest may count later records too.
func (v *View) Rows(ctx context.Context, from string) index.Rows {
	return index.WithoutBuilt(v.allRows(ctx, from))
}

// allRows is Rows, with those of the texts that scripts have built.
func (v *View) allRows(ctx context.Context, from string) index.Rows {
	if from[:1] == index.ByOffset {
		return v.byOffset(ctx, from)
	}
	var sources []index.Rows
	for _, p := range v.stretches {
		sources = append(sources, v.rowsOf(ctx, p, from))
	}
	return index.Merge(sources...)
}

// Batches returns the entries that the view keeps in memory. Other views may have the same.
func (v *View) Batches() (batches []*index.Batch) {
	for _, p := range v.stretches {
		if p.batch != nil {
			batches = append(batches, p.batch)
		}
	}
	return batches
}

// Find returns the whole entry of a URL, with what only a log needs. It is empty if there is none.
func (v *View) Find(ctx context.Context, url string) (index.Entry, error) {
	e, found, err := v.index.Find(ctx, v.source, url)
	if err != nil || !found {
		return index.Entry{}, err
	}
	e, _, err = v.Logged(ctx, &e)
	return e, err
}

// IsOneStretch reports whether the rows of the kind Busiest were chosen from the whole archive at once, and so are exact.
func (v *View) IsOneStretch() bool { return len(v.stretches) <= 1 }

// sorted is a batch's rows of one kind, for the version that was last asked for.
type sorted struct {
	start, end int64
	rows       []index.Row
}

type sortedKey struct{ crawl, kind string }

func (v *View) rowsOf(ctx context.Context, p stretch, from string) index.Rows {
	if p.batch == nil {
		return v.tableRows(ctx, p.file, from, p.file)
	}
	key := sortedKey{v.crawl, from[:1]}
	if slices.Contains(index.TotalKinds(), key.kind) {
		key.kind = index.Sum // all are counted in one pass
	}
	last, _ := v.index.cache.Get(key).(sorted)
	if last.start != p.start || last.end != p.end {
		last = sorted{p.start, p.end, p.batch.Sorted(key.kind, p.end)}
		v.index.cache.Put(key, last, index.Bytes(last.rows))
	}
	return index.From(last.rows, from)
}

func (v *View) lookup(ctx context.Context, p stretch, prefix string) index.Rows {
	if p.batch != nil {
		return p.batch.Lookup(prefix)
	}
	return v.rowsOf(ctx, p, prefix)
}

// byOffset has nothing to merge, but must find the files in each volume.
func (v *View) byOffset(ctx context.Context, from string) index.Rows {
	wanted := func(end int64) bool { return index.NumberKey(index.ByOffset, end) >= from }
	sourcesOf := func(p stretch) (sources []index.Rows, _ error) {
		switch {
		case p.batch != nil:
			return []index.Rows{p.batch.Rows(from, p.end)}, nil
		case !wanted(p.end):
			return nil, nil
		case p.file.Parts == nil:
			return []index.Rows{v.rowsOf(ctx, p, from)}, nil
		}
		files, err := Files(ctx, v.index.store, []*wire.SealedFile{p.file}, func(f *wire.SealedFile) bool { return wanted(v.base + fileEnd(f)) })
		for _, file := range files {
			sources = append(sources, v.tableRows(ctx, file, from, p.file))
		}
		return sources, err
	}
	return v.inTurn(ctx, slices.All(v.stretches), sourcesOf)
}

// inTurn yields the rows of some stretches' sources, one after another.
func (v *View) inTurn(ctx context.Context, stretches iter.Seq2[int, stretch], sourcesOf func(stretch) ([]index.Rows, error)) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		for _, p := range stretches {
			sources, err := sourcesOf(p)
			if err != nil {
				yield(nil, v.damaged.Check(ctx, err))
				return
			}
			for _, source := range sources {
				for rows, err := range source {
					if !yield(rows, err) || err != nil {
						return
					}
				}
			}
		}
	}
}
