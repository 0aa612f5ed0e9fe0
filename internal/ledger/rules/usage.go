package rules

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// Usage knows what each tenant has used in each month. It needs no record of the tenant, and forgets nothing.
//
// Its invariant is that each crawl's work is in exactly one of three places:
//
//	its head:  while the crawl is in the ledger (periods.go).
//	a receipt: the transaction that takes the crawl out of the ledger writes one. It has a key of its own, and so meets no conflict.
//	the books: the leader adds the receipt to its tenant's months, and deletes it.
//
// Storage is a level and no count. A tenant's gauge has the level, and the leader books the time since then whenever that has changed.
type Usage struct {
	books      map[string]map[string]*wire.UsageRows // by tenant and month
	receipts   map[string]*wire.UsageRows            // by crawl
	receiptsOf sortedSets[string]                    // those crawls, by tenant
	gauges     map[string]*wire.Gauge                // by tenant
	earlier    *wire.EarlierUsage

	// What it needs.
	accounts    *Accounts
	collections *Collections
	crawls      *Crawls
	storage     *Storage
}

func (s *Usage) init(all *State) {
	*s = Usage{
		books: map[string]map[string]*wire.UsageRows{}, receipts: map[string]*wire.UsageRows{}, receiptsOf: sortedSets[string]{}, gauges: map[string]*wire.Gauge{},

		accounts: all.Accounts, collections: all.Collections, crawls: all.Crawls, storage: all.Storage,
	}
}

// The keys that Usage owns, or what they begin with, and their values.
const (
	keyUsage        = "usage/"         // + month/tenant: wire.UsageRows
	keyReceipt      = "spent/"         // + crawl: wire.UsageRows
	keyGauge        = "gauge/"         // + tenant: wire.Gauge
	keyEarlierUsage = "earlier-usage/" // wire.EarlierUsage
)

var usageKinds = []kind{
	{
		prefix: keyUsage, value: message[wire.UsageRows],
		apply: func(s *State, c *change) { s.Usage.setMonth(c.name, as[wire.UsageRows](c)) },
	},
	{
		prefix: keyReceipt, value: message[wire.UsageRows],
		apply: func(s *State, c *change) { s.Usage.setReceipt(c.name, as[wire.UsageRows](c)) },
	},
	{
		prefix: keyGauge, value: message[wire.Gauge],
		apply: func(s *State, c *change) { setOrDelete(s.Usage.gauges, c.name, as[wire.Gauge](c)) },
	},
	{
		prefix: keyEarlierUsage, value: message[wire.EarlierUsage],
		apply: func(s *State, c *change) { s.Usage.earlier = as[wire.EarlierUsage](c) },
	},
}

// maxRowsPerMonth bounds the books of a tenant that keeps making and deleting collections. Further ones count as none.
const maxRowsPerMonth = 2 * maxCollections

func (s *Usage) setMonth(name string, rows *wire.UsageRows) {
	month, tenant := name[:len(MonthLayout)], name[len(MonthLayout)+1:]
	if s.books[tenant] == nil {
		s.books[tenant] = map[string]*wire.UsageRows{}
	}
	setOrDelete(s.books[tenant], month, rows)
}

func (s *Usage) setReceipt(id string, receipt *wire.UsageRows) {
	if old := s.receipts[id]; old != nil {
		s.receiptsOf.edit(old.Tenant, id, (*sortedSet).remove)
	}
	if setOrDelete(s.receipts, id, receipt); receipt != nil {
		s.receiptsOf.edit(receipt.Tenant, id, (*sortedSet).add)
	}
}

// noteLeaving is for a crawl that a decision takes out of the ledger. That must depend on the crawl's head.
func (s *Usage) noteLeaving(t *Tx, c *crawlState) {
	if rows := usedBy(c.record, c.spec.Collection, c.head); len(rows) > 0 {
		t.put(keyReceipt+c.id, &wire.UsageRows{Tenant: c.record.Tenant, Rows: rows})
	}
}

// Tenants returns all that may have used anything, in order. Some may no longer exist.
func (s *Usage) Tenants() []string {
	names := slices.Collect(maps.Keys(s.books))
	names = slices.AppendSeq(slices.AppendSeq(slices.AppendSeq(names, maps.Keys(s.receiptsOf)), maps.Keys(s.gauges)), maps.Keys(s.storage.stored))
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// Of returns what a tenant has used until now, in the months from one to another. Several rows may have the same month and collection.
func (s *Usage) Of(tenant, from, to string, now time.Time) []*wire.UsageRow {
	rows := storedUntil(s.gauges[tenant], now)
	for month, booked := range s.books[tenant] {
		if from <= month && month <= to {
			rows = append(rows, booked.Rows...)
		}
	}
	for _, id := range s.receiptsOf[tenant] {
		rows = append(rows, s.receipts[id].Rows...)
	}
	for _, id := range s.crawls.lists[listKey{tenant, ""}] {
		c := s.crawls.byID[id]
		rows = append(rows, usedBy(c.record, c.spec.Collection, c.head)...)
	}
	return slices.DeleteFunc(rows, func(row *wire.UsageRow) bool { return row.Month < from || row.Month > to })
}

// SumUsage returns one row for each month and collection, in that order. It changes none of the rows that it is given.
func SumUsage(rows []*wire.UsageRow) (sums []*wire.UsageRow) {
	order := func(a, b *wire.UsageRow) int {
		return cmp.Or(cmp.Compare(a.Month, b.Month), cmp.Compare(a.Collection, b.Collection))
	}
	for _, row := range slices.SortedStableFunc(slices.Values(rows), order) {
		if len(sums) == 0 || order(sums[len(sums)-1], row) != 0 {
			sums = append(sums, &wire.UsageRow{Month: row.Month, Collection: row.Collection})
		}
		sum := sums[len(sums)-1]
		sum.Work, sum.ByteSeconds = plus(sum.Work, +1, row.Work), sum.ByteSeconds+row.ByteSeconds
	}
	return sums
}

// storedUntil returns the storage that a gauge stands for.
func storedUntil(g *wire.Gauge, now time.Time) (rows []*wire.UsageRow) {
	for from := time.Unix(0, g.GetSince()).UTC(); len(g.GetBytes()) > 0 && from.Before(now); {
		until := time.Date(from.Year(), from.Month()+1, 1, 0, 0, 0, 0, time.UTC)
		seconds := min(until.Sub(from), now.Sub(from)).Seconds()
		for collection, bytes := range g.Bytes {
			rows = append(rows, &wire.UsageRow{Month: monthOf(from), Collection: collection, ByteSeconds: float64(bytes) * seconds})
		}
		from = until
	}
	return rows
}

// level divides all that a tenant stores among its collections. What belongs to none of them is under "".
func (s *Usage) level(tenant string) map[string]int64 {
	level, rest := map[string]int64{}, s.accounts.describeTenant(tenant).Bytes
	for _, c := range s.collections.List(tenant, "", maxCollections) {
		level[c.Record.Name] = min(c.Bytes, rest)
		rest -= level[c.Record.Name]
	}
	level[""] = rest
	maps.DeleteFunc(level, func(_ string, bytes int64) bool { return bytes <= 0 })
	return level
}

// IsBehind reports whether Book has anything to do for a tenant.
func (s *Usage) IsBehind(tenant string) bool {
	return len(s.receiptsOf[tenant]) > 0 || !maps.Equal(s.level(tenant), s.gauges[tenant].GetBytes())
}

// Book adds some of a tenant's receipts to its books, and sets its gauge. It writes nothing for a tenant that is idle.
func (s *Usage) Book(t *Tx, tenant string) {
	var rows []*wire.UsageRow
	for _, id := range s.receiptsOf[tenant].last(KeysPerTxn, "") {
		t.depend(keyReceipt + id)
		t.delete(keyReceipt + id)
		rows = append(rows, s.receipts[id].Rows...)
	}
	if old, level := s.gauges[tenant], s.level(tenant); !maps.Equal(level, old.GetBytes()) {
		now := t.env.Now.Add(-t.env.ClockLead)
		t.replace(keyGauge+tenant, &wire.Gauge{Since: max(now.UnixNano(), old.GetSince()), Bytes: level})
		rows = append(rows, storedUntil(old, now)...)
	}
	s.add(t, tenant, rows)
}

// add may be called once for each tenant in a decision.
func (s *Usage) add(t *Tx, tenant string, rows []*wire.UsageRow) {
	byMonth := map[string][]*wire.UsageRow{}
	for _, row := range SumUsage(rows) {
		byMonth[row.Month] = append(byMonth[row.Month], row)
	}
	for month, added := range byMonth {
		booked := s.books[tenant][month].GetRows()
		room := maxRowsPerMonth - len(booked)
		for _, row := range added {
			if _, known := slices.BinarySearchFunc(booked, row.Collection, func(r *wire.UsageRow, name string) int { return cmp.Compare(r.Collection, name) }); known {
				continue
			} else if room--; room < 0 {
				row.Collection = ""
			}
		}
		t.replace(keyUsage+month+"/"+tenant, &wire.UsageRows{Rows: SumUsage(slices.Concat(booked, added))})
	}
}

// Earlier says how far the crawls that retired before format 14 have been booked. It is nil at first.
func (s *Usage) Earlier() *wire.EarlierUsage { return s.earlier }

// BookEarlier takes the retired crawls that follow from, up to next. It books those that left the ledger without a receipt.
func (s *Usage) BookEarlier(t *Tx, from, next *wire.EarlierUsage, retired []Crawl) {
	if t.depend(keyEarlierUsage); !proto.Equal(from, s.earlier) { // An earlier try has landed.
		return
	}
	t.put(keyEarlierUsage, next)
	rows := map[string][]*wire.UsageRow{}
	for _, c := range retired {
		if c.Record != nil && len(c.Head.GetPeriods()) == 0 {
			rows[c.Record.Tenant] = append(rows[c.Record.Tenant], usedBy(c.Record, c.Spec.Collection, c.Head)...)
		}
	}
	for tenant, used := range rows {
		s.add(t, tenant, used)
	}
}
