package audit

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A page reads so many batches at once. It ends early after mostBatches, not counting those that the page before it has read too.
const batchesAtOnce, mostBatches = 32, 256

// A Query selects rows.
type Query struct {
	Tenant, Who string // an empty one selects all
	Since       int64  // in Unix nanoseconds
	Before      string // the Next of an earlier page, if any
	Limit       int
}

// Wants reports whether a row is among those that the query selects.
func (q Query) Wants(row *wire.AuditRow) bool {
	return row.Tenant == cmp.Or(q.Tenant, row.Tenant) && row.Who == cmp.Or(q.Who, row.Who) && row.At >= q.Since && (q.Before == "" || row.Id < q.Before)
}

// until returns the latest time that a selected row can have.
func (q Query) until() int64 {
	if at, err := strconv.ParseInt(q.Before[:min(len(q.Before), 16)], 16, 64); err == nil {
		return at
	}
	return math.MaxInt64
}

// A Page has its newest row first.
type Page struct {
	Rows    []*wire.AuditRow
	Next    string   // empty after the last
	Damaged []string // objects whose rows it may lack
}

// InLedger is the part of the trail that the ledger has.
type InLedger struct {
	Rows  []*wire.AuditRow // the newest Limit+1 that the query selects
	Links []*wire.AuditLink
}

// InLedgerOf takes that part from a State.
func (q Query) InLedgerOf(s *rules.State) (InLedger, error) {
	return InLedger{s.Audit.Newest(q.Tenant, q.Before, q.Limit+1, q.Wants), s.Audit.Links(q.Tenant)}, nil
}

// Read returns a page of the trail. The ledger must have been read first: a row is in the store before it leaves the ledger, so none is missed then.
func Read(ctx context.Context, s store.Store, q Query, inLedger InLedger) (Page, error) {
	folder, until, fresh := folderOf(0), q.until(), 0
	if q.Tenant != "" {
		folder = folderOf(digestOf([]byte(q.Tenant)))
	}
	r := reader{store: s, folder: folder, query: q, page: Page{Rows: inLedger.Rows}, heads: inLedger.Links, previous: map[batch]*wire.AuditLink{}}
	for object, err := range s.List(ctx, folder, folder+hourOf(until)) {
		if err != nil {
			return Page{}, err
		}
		b, ok := parseName(object.Name)
		if !ok || b.oldest > until {
			continue
		} else if b.newest < q.Since || r.hasAllAfter(b.newest) {
			break
		} else if fresh >= mostBatches && b.newest < r.last.newest {
			return r.finish(ctx, b.newest+1)
		}
		if b.newest < until-1 {
			fresh++
		}
		if err := r.take(ctx, b); err != nil {
			return Page{}, err
		}
	}
	return r.finish(ctx, 0)
}

// A reader merges batches into a page.
type reader struct {
	store   store.Store
	folder  string
	query   Query
	page    Page // with one row more than its limit, if there is one
	waiting []batch
	last    batch

	heads    []*wire.AuditLink         // from the ledger
	previous map[batch]*wire.AuditLink // of each batch that has been merged; nil if it has none, or is lost
	unmended []string                  // copies that are gone, and could not be put back
}

// hasAllAfter reports whether no row up to a time can get into the page.
func (r *reader) hasAllAfter(at int64) bool {
	return len(r.page.Rows) > r.query.Limit && r.page.Rows[r.query.Limit].At > at
}

func (r *reader) take(ctx context.Context, b batch) error {
	if r.waiting, r.last = append(r.waiting, b), b; len(r.waiting) < batchesAtOnce {
		return nil
	}
	return r.merge(ctx)
}

func (r *reader) merge(ctx context.Context) error {
	type outcome struct {
		stored       *wire.AuditRows
		err, mending error
	}
	outcomes, reads := make([]outcome, len(r.waiting)), store.NewGroup(ctx)
	for i, b := range r.waiting {
		reads.Go(func(ctx context.Context) error {
			o := &outcomes[i]
			var gone []byte
			if o.stored, gone, o.err = b.read(ctx, r.store, r.folder); o.err == nil {
				o.stored.Rows = slices.DeleteFunc(o.stored.Rows, func(row *wire.AuditRow) bool { return !r.query.Wants(row) })
			}
			if gone != nil { // The next page begins with a listing, which must show it.
				o.mending = store.Write(ctx, r.store, b.nameIn(r.folder), gone)
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	rows := slices.Clone(r.page.Rows)
	for i, o := range outcomes {
		b := r.waiting[i]
		switch {
		case errors.Is(o.err, pack.ErrDamaged):
			r.page.Damaged = append(r.page.Damaged, b.names()[0])
		case o.err != nil:
			return o.err
		case o.mending != nil:
			r.unmended = append(r.unmended, b.nameIn(r.folder))
		}
		rows, r.previous[b] = append(rows, o.stored.GetRows()...), o.stored.GetPrevious()
	}
	slices.SortFunc(rows, func(a, b *wire.AuditRow) int { return cmp.Compare(b.Id, a.Id) })
	rows = slices.CompactFunc(rows, func(a, b *wire.AuditRow) bool { return a.Id == b.Id })
	r.page.Rows, r.waiting = rows[:min(len(rows), r.query.Limit+1)], nil
	return nil
}

// finish takes the time before which batches have been left unread, or zero.
func (r *reader) finish(ctx context.Context, unreadBefore int64) (Page, error) {
	if err := r.merge(ctx); err != nil {
		return Page{}, err
	} else if err := r.followLinks(ctx, unreadBefore); err != nil {
		return Page{}, err
	}
	page := r.page
	if unreadBefore != 0 {
		page.Next = rules.AuditID(time.Unix(0, unreadBefore))
		page.Rows = slices.DeleteFunc(page.Rows, func(row *wire.AuditRow) bool { return row.Id < page.Next })
	}
	if limit := r.query.Limit; len(page.Rows) > limit {
		page.Rows, page.Next = page.Rows[:limit], page.Rows[limit-1].Id
	}
	if page.Next != "" {
		page.Damaged = append(page.Damaged, r.unmended...)
	}
	return page, nil
}
