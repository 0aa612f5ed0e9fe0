package accounting

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

type usageInput struct {
	api.UsageQuery
	Format string `query:"format" enum:"json,csv" doc:"Default json, or what the header Accept prefers. The csv has all rows."`
}

type usageReply struct {
	ContentType string `header:"Content-Type"`
	Body        []byte
}

func (s *Service) getUsage(ctx context.Context, caller httpapi.Caller, in *usageInput) (*usageReply, error) {
	first, err := base64.RawURLEncoding.DecodeString(in.Cursor)
	if err != nil {
		return nil, httpapi.Invalid("query.cursor", "not the next of an earlier list")
	}
	rows, err := s.Usage(ctx, caller, in.UsageQuery)
	if err != nil {
		return nil, err
	}
	skipped, _ := slices.BinarySearchFunc(rows, string(first), func(u api.Usage, first string) int { return cmp.Compare(placeOf(u), first) })
	list := api.UsageList{Usage: rows[skipped:]}
	if in.Format == "csv" {
		file := list.CSV(in.By)
		s.cfg.Limiters.Charge(caller.Tenant, httpapi.Reads, len(file)/httpapi.BytesPerCall)
		return &usageReply{"text/csv; charset=utf-8", file}, nil
	}
	if len(list.Usage) > api.MostUsage {
		list.Usage, list.Next = list.Usage[:api.MostUsage], new(base64.RawURLEncoding.EncodeToString([]byte(placeOf(list.Usage[api.MostUsage]))))
	}
	body, err := json.Marshal(list)
	return &usageReply{"application/json", body}, err
}

// placeOf sorts as a row's place in the list. No name has a zero byte.
func placeOf(u api.Usage) string { return u.Month + u.Tenant + "\x00" + u.CollectionName() }

// Usage returns all the rows that a query selects, whatever its cursor.
func (s *Service) Usage(ctx context.Context, caller httpapi.Caller, q api.UsageQuery) ([]api.Usage, error) {
	from, to, err := monthsOf(q)
	if err != nil {
		return nil, err
	}
	tenants, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]string, error) {
		if one := caller.ListsFor(q.Tenant); one != "" {
			return []string{one}, nil
		}
		return state.Usage.Tenants(), nil
	})
	if err != nil {
		return nil, err
	}
	all, now := []api.Usage{}, s.cfg.Ledger.AgreedTime()
	for _, tenant := range tenants { // Each has a view of its own, since a long one would hold up every change.
		rows := ledger.View(s.cfg.Ledger, func(state *rules.State) []*wire.UsageRow { return state.Usage.Of(tenant, from, to, now) })
		all = append(all, describeUsage(tenant, rows, q.By == api.ByCollection)...)
	}
	slices.SortStableFunc(all, func(a, b api.Usage) int { return cmp.Compare(a.Month, b.Month) })
	return all, s.awaitStore(ctx)
}

func describeUsage(tenant string, rows []*wire.UsageRow, byCollection bool) (list []api.Usage) {
	for i := 0; i < len(rows) && !byCollection; i++ {
		rows[i] = &wire.UsageRow{Month: rows[i].Month, Work: rows[i].Work, ByteSeconds: rows[i].ByteSeconds}
	}
	thousandths := func(n float64) float64 { return math.Round(n*1000) / 1000 }
	for _, row := range rules.SumUsage(rows) {
		u := api.Usage{
			Month: row.Month, Tenant: tenant, Pages: row.Work.Saved, NewBytes: row.Work.ArchiveBytes, StoredByteDays: thousandths(row.ByteSeconds / (24 * 3600)),
			SlotSeconds: thousandths(float64(row.Work.SlotUs) / 1e6), BrowserSeconds: thousandths(float64(row.Work.BrowserUs) / 1e6),
		}
		if u == (api.Usage{Month: u.Month, Tenant: tenant}) {
			continue
		} else if byCollection {
			u.Collection = &row.Collection
		}
		list = append(list, u)
	}
	return list
}

func monthsOf(q api.UsageQuery) (from, to string, err error) {
	if from, err = monthOf("from", cmp.Or(q.From, "0000-01")); err != nil {
		return "", "", err
	}
	if to, err = monthOf("to", cmp.Or(q.To, "9999-12")); err == nil && to < from {
		err = httpapi.Invalid("query.to", "it is before from")
	}
	return from, to, err
}

func monthOf(parameter, text string) (string, error) {
	for _, layout := range []string{rules.MonthLayout, time.DateOnly, time.RFC3339} {
		if at, err := time.Parse(layout, text); err == nil {
			return at.UTC().Format(rules.MonthLayout), nil
		}
	}
	return "", httpapi.Invalid("query."+parameter, "not a month such as 2027-01")
}
