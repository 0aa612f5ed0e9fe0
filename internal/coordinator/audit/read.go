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

// Read returns a page of the trail. It takes the newest Limit+1 rows that the query selects from the ledger.
// Those must have been read first: a row is in the store before it leaves the ledger, so none is missed then.
func Read(ctx context.Context, s store.Store, q Query, inLedger []*wire.AuditRow) (Page, error) {
	r := reader{store: s, query: q, page: Page{Rows: inLedger}}
	folder, until, fresh := folderOf(0), q.until(), 0
	if q.Tenant != "" {
		folder = folderOf(digestOf([]byte(q.Tenant)))
	}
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
			return r.finish(ctx, rules.AuditID(time.Unix(0, b.newest+1)))
		}
		if b.newest < until-1 {
			fresh++
		}
		if err := r.take(ctx, b); err != nil {
			return Page{}, err
		}
	}
	return r.finish(ctx, "")
}

// A reader merges batches into a page.
type reader struct {
	store   store.Store
	query   Query
	page    Page // with one row more than its limit, if there is one
	waiting []batch
	last    batch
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
	found, errs, reads := make([][]*wire.AuditRow, len(r.waiting)), make([]error, len(r.waiting)), store.NewGroup(ctx)
	for i, b := range r.waiting {
		reads.Go(func(ctx context.Context) error {
			found[i], errs[i] = b.read(ctx, r.store)
			found[i] = slices.DeleteFunc(found[i], func(row *wire.AuditRow) bool { return !r.query.Wants(row) })
			return nil
		})
	}
	if err := reads.Wait(); err != nil { // A panic. The other errors are in errs.
		return err
	}
	for i, err := range errs {
		if errors.Is(err, pack.ErrDamaged) {
			r.page.Damaged = append(r.page.Damaged, r.waiting[i].names()[0])
		} else if err != nil {
			return err
		}
	}
	rows := slices.Concat(append(found, r.page.Rows)...)
	slices.SortFunc(rows, func(a, b *wire.AuditRow) int { return cmp.Compare(b.Id, a.Id) })
	rows = slices.CompactFunc(rows, func(a, b *wire.AuditRow) bool { return a.Id == b.Id })
	r.page.Rows, r.waiting = rows[:min(len(rows), r.query.Limit+1)], nil
	return nil
}

// finish takes the id below which batches have been left unread, if any have.
func (r *reader) finish(ctx context.Context, unread string) (Page, error) {
	err := r.merge(ctx)
	page := r.page
	page.Rows, page.Next = slices.DeleteFunc(page.Rows, func(row *wire.AuditRow) bool { return row.Id < unread }), unread
	if limit := r.query.Limit; len(page.Rows) > limit {
		page.Rows, page.Next = page.Rows[:limit], page.Rows[limit-1].Id
	}
	return page, err
}
