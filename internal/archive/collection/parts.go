package collection

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

// A span is the keys of one kind from one until just before another, and the order in which they are wanted.
type span struct {
	from, until string
	backward    bool
	guesses     bool // only those are wanted, which are otherwise passed over
}

func allOf(kind string) span { return span{from: kind, until: lastOf(kind)} }

// in returns the same span of another kind.
func (s span) in(kind string) span {
	s.from, s.until = kind+s.from[1:], kind+s.until[1:]
	return s
}

// after returns what is left of a span once a key has been read.
func (s span) after(key string) span {
	if s.backward {
		s.until = key
	} else {
		s.from = key + "\x00"
	}
	return s
}

// clip ends rows that begin within the span where they leave it. It passes each through convert, which may drop it.
func (s span) clip(rows index.Rows, convert func(index.Row) (index.Row, bool)) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		for some, err := range rows {
			end := slices.IndexFunc(some, func(row index.Row) bool { return row.Key < s.from || row.Key >= s.until })
			if end >= 0 {
				some = some[:end]
			}
			kept := make([]index.Row, 0, len(some))
			for _, row := range some {
				if row, keep := convert(row); keep {
					kept = append(kept, row)
				}
			}
			if !yield(kept, err) || err != nil || end >= 0 {
				return
			}
		}
	}
}

// An indexPart is a table, or a crawl that is in none. It yields the rows of its captures that count.
type indexPart interface {
	rows(context.Context, span) index.Rows
}

// DamagedTable is the error of an index that must be made again.
type DamagedTable struct {
	Name  string
	Cause error
}

func (d *DamagedTable) Error() string { return "the collection's index: " + d.Cause.Error() }

type tablePart struct {
	*wire.CollectionTable
	reader index.Reader
	stale  map[string]bool // crawls whose rows do not count, although they are not struck yet
}

func isStruck(t *wire.CollectionTable, number int) bool {
	return number/8 < len(t.Struck) && t.Struck[number/8]>>(number%8)&1 == 1
}

func (t tablePart) rows(ctx context.Context, s span) index.Rows {
	return s.clip(t.stored(ctx, s), func(row index.Row) (index.Row, bool) {
		return row, !isStruck(t.CollectionTable, numberOf(row.Value)) && !t.stale[crawlOf(row.Value)]
	})
}

// stored yields rows from the beginning of a span, to the end of their kind.
func (t tablePart) stored(ctx context.Context, s span) index.Rows {
	rows := t.reader.Rows(ctx, t.Root, s.from)
	if s.backward {
		rows = t.reader.RowsBefore(ctx, t.Root, s.until)
	}
	return blaming(rows, func(damage error) error { return &DamagedTable{t.Name, damage} })
}

func blaming(rows index.Rows, blame func(damage error) error) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		for some, err := range rows {
			if pack.IsDamage(err) {
				err = blame(err)
			}
			if !yield(some, err) {
				return
			}
		}
	}
}

// A recordlessPart is a crawl whose index cannot be found until its record is restored.
type recordlessPart struct{ *wire.Member }

func (recordlessPart) rows(_ context.Context, s span) index.Rows { return index.From(nil, s.from) }

func recordless(parts []indexPart) (members []*wire.Member) {
	for _, p := range parts {
		if lost, ok := p.(recordlessPart); ok {
			members = append(members, lost.Member)
		}
	}
	return members
}

type crawlPart struct {
	*wire.Member
	view   *archive.View
	doubts archive.Doubts
	cache  *lru.Cache
	number int // in the table that it is going into
}

var errUnshown = errors.New("its last pages have yet to be confirmed")

// maxUnsealed bounds the entries that one lookup or merge holds in memory. It has room for those of any one crawl.
const maxUnsealed = 3 * archive.MaxEntryBytes

// An opener opens the crawls of one lookup or merge. It fails with ErrBehind if too much of them is not sealed yet.
type opener struct {
	index    *archive.Index
	archives func(crawl string) archive.Source
	unsealed atomic.Int64
}

func (o *opener) open(ctx context.Context, m *wire.Member) (crawlPart, error) {
	view, err := o.index.Latest(ctx, func(ctx context.Context) (archive.Manifest, error) {
		manifest, err := o.archives(m.Crawl)(ctx)
		switch p := manifest.Head.GetPosition(); {
		case status.Code(err) == codes.DataLoss: // as a worker hears of it
			err = fmt.Errorf("%w: %w", ErrRecordLost, pack.ErrDamaged)
		case pack.IsDamage(err):
			err = fmt.Errorf("%w: %w", ErrRecordLost, err)
		case err != nil:
		case p.GetArchiveBytes() < m.Bytes:
			err = errUnshown
		case p.GetArchiveBytes() > manifest.Head.GetSealedBytes() && o.unsealed.Add(min(p.EntryBytes, 2*archive.MaxEntryBytes)) > maxUnsealed:
			err = ErrBehind
		}
		return manifest, err
	})
	var doubts archive.Doubts
	if err == nil {
		doubts, err = view.Doubts(ctx)
	}
	if err != nil {
		err = &UnreadCrawl{m.Crawl, err}
	}
	return crawlPart{Member: m, view: view, doubts: doubts, cache: o.index.Cache()}, err
}

func (c crawlPart) rows(ctx context.Context, s span) index.Rows {
	blame := func(damage error) error { return &UnreadCrawl{c.Crawl, damage} }
	switch kind := s.from[:1]; {
	case kind == originals && !c.Originals, kind != originals && c.Originals && len(c.Embeds) == 0:
		return index.From(nil, kind)
	case kind == pages:
		return blaming(c.pages(ctx, s.from), blame)
	}
	return blaming(c.byURL(ctx, s), blame)
}

func (c crawlPart) byURL(ctx context.Context, s span) index.Rows {
	kind, s := s.from[:1], s.in(index.ByURL)
	rows, stamp := c.view.Rows, stamp(c.Member, c.number)
	start := s.from
	if s.backward {
		rows, start = c.view.RowsBefore, s.until
	}
	return s.clip(rows(ctx, start), func(row index.Row) (index.Row, bool) {
		e := index.Decode(row.Value)
		if kind == originals {
			return index.Row{Key: kind + row.Key[1:], Value: stamp + row.Value}, e.Failure == ""
		}
		return index.Row{Key: row.Key, Value: stamp + row.Value}, c.holds(&e)
	})
}
