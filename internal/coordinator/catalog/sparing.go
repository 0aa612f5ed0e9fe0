package catalog

// keep_days throws away a capture that is at hand. So the copy that stands for it is read first, as an original is before a revisit names it.

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	archiveindex "github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

const copiesReadAtOnce, copyPieceBytes = 16, 1 << 20

// eachUnspared calls keep with the entries of a pruned crawl that its collection cannot spare, one at a time and in no certain order.
func (x *exam) eachUnspared(ctx context.Context, c ledger.Crawl, keep func(*archiveindex.Entry)) error {
	home := x.kept.Collections[c.ID]
	texts := x.indexes.BuiltTexts(ctx, x.ArchiveOf)
	sameBuilt := func(one, other archiveindex.Place) (bool, error) { // A text that is lost stands for no other.
		same, err := texts.AreSame(one, other)
		if pack.IsDamage(err) {
			return false, nil
		}
		return same, unlessGone(err)
	}
	pruning := x.captures(x.indexes, home).Pruning(x.kept.Idle[c.ID].Member, decodeTexts, sameBuilt, func(other *collection.Capture) (bool, error) {
		showsLess := ledger.Ask(x.Ledger, (*rules.Accounts).IsReleased, c.ID) && other.Secret && !ledger.Ask(x.Ledger, (*rules.Accounts).IsReleased, other.Crawl)
		return !showsLess && ledger.View(x.Ledger, func(s *rules.State) bool {
			return s.Collections.IsReliable(home.Id, other.Crawl, other.Payload(other.Crawl).Crawl)
		}), nil
	}, x.successorsOf(ctx, c))
	reads, ctx := contain.WithContext(ctx)
	reads.SetLimit(copiesReadAtOnce)
	copies := &copyReader{indexes: x.indexes, records: x.indexes.Records(ctx, x.ArchiveOf), large: make(chan struct{}, 1)}
	var mu sync.Mutex
	err := x.indexes.EachEntry(ctx, Manifest(c), func(e *archiveindex.Entry) error {
		spare, unread, err := pruning.CanSpare(ctx, e)
		if err != nil {
			return err
		}
		entry := archiveindex.Decode(string(e.Append(nil)))
		reads.Go(func() (err error) {
			if unread != nil {
				spare, err = copies.isSound(ctx, unread)
			}
			mu.Lock()
			defer mu.Unlock()
			if !spare {
				keep(&entry)
			}
			return err
		})
		return nil
	})
	return errors.Join(reads.Wait(), err)
}

// successorsOf keeps the captures that may stand for a run's. They are of its own schedule, since any other crawl looks like a
// mere duplicate to whoever deletes or moves it. And they lie in the period of no block that may spare the run, whatever its URL.
func (x *exam) successorsOf(ctx context.Context, run ledger.Crawl) collection.Filter {
	var periods []archiveindex.Period
	for _, block := range ledger.Ask(x.Ledger, (*rules.Accounts).Blocks, run.Record.Tenant) {
		if p := archiveindex.PeriodOf(block.From, block.To); !p.Has(time.Unix(0, run.Record.Created)) || !p.Has(time.Unix(0, run.Record.Finished)) {
			periods = append(periods, p)
		}
	}
	isRun := map[string]bool{}
	return func(c *collection.Capture) (bool, error) {
		if _, known := isRun[c.Crawl]; !known {
			id := strings.Clone(c.Crawl)
			other, err := x.At(x.consistency.Synced()).Needed(ctx, "", id)
			if unlessGone(err) != nil && !pack.IsDamage(err) {
				return false, err
			}
			isRun[id] = err == nil && other.Record.Schedule == run.Record.Schedule
		}
		return isRun[c.Crawl] && !slices.ContainsFunc(periods, func(p archiveindex.Period) bool { return p.Has(c.Time) }), nil
	}
}

// A copyReader reads no more of a crawl that has shown damage. It is safe for concurrent use.
type copyReader struct {
	indexes           *archive.Index
	records           *archive.Records
	unmarked, unsound sync.Map      // sets of crawls
	large             chan struct{} // is held for a record of several pieces, since two would drop each other's span at each
}

func (r *copyReader) isSound(ctx context.Context, c *collection.Capture) (sound bool, err error) {
	if sound, err = r.canRead(ctx, c.Place(c.Crawl)); sound && c.IsRevisit() {
		return r.canRead(ctx, c.Payload(c.Crawl))
	}
	return sound, err
}

func (r *copyReader) canRead(ctx context.Context, record archiveindex.Place) (_ bool, err error) {
	id := strings.Clone(record.Crawl)
	_, damaged := r.unsound.Load(id)
	if _, asked := r.unmarked.Load(id); !asked && !damaged {
		damaged, err = r.indexes.IsMarkedDamaged(ctx, id)
	}
	if !damaged && err == nil {
		if r.unmarked.Store(id, true); record.Length > copyPieceBytes {
			r.large <- struct{}{}
			defer func() { <-r.large }()
		}
		_, err = io.Copy(io.Discard, struct{ io.Reader }{r.records.Reader(record, copyPieceBytes)}) // Its WriteTo could read smaller pieces.
	}
	if damaged || pack.IsDamage(err) || errors.Is(err, ledger.ErrNoCrawl) {
		r.unsound.Store(id, true)
		return false, nil
	}
	return err == nil, err
}
