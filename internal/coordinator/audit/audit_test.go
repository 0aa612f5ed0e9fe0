package audit

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// history makes rows over some days, oldest first. Some have the same time.
func history(random *rand.Rand, n int) (rows []*wire.AuditRow) {
	at := time.Date(2027, 1, 31, 22, 0, 0, 0, time.UTC)
	for range n {
		at = at.Add([]time.Duration{0, 1, time.Second, 20 * time.Minute}[random.IntN(4)])
		rows = append(rows, &wire.AuditRow{
			Id: rules.AuditID(at) + fmt.Sprintf("%016x", random.Uint64()), At: at.UnixNano(),
			Tenant: fmt.Sprint("tenant", random.IntN(3)), Who: fmt.Sprint("user", random.IntN(1+random.IntN(30))),
		})
	}
	slices.SortFunc(rows, func(a, b *wire.AuditRow) int { return cmp.Compare(a.Id, b.Id) })
	return rows
}

// newest returns the first n rows that a query wants, as the ledger would.
func newest(rows []*wire.AuditRow, q Query, n int) (found []*wire.AuditRow) {
	for _, row := range slices.Backward(rows) {
		if q.Wants(row) && len(found) < n {
			found = append(found, row)
		}
	}
	return found
}

func linksFor(q Query, byTenant map[string]*wire.AuditLink) (links []*wire.AuditLink) {
	for tenant, link := range byTenant {
		if tenant == cmp.Or(q.Tenant, tenant) {
			links = append(links, link)
		}
	}
	return links
}

func sameRows(a, b []*wire.AuditRow) bool {
	return slices.EqualFunc(a, b, func(a, b *wire.AuditRow) bool { return a.Id == b.Id && a.Who == b.Who })
}

func TestPagesHaveEachRowOnceWhereverItLiesAndHoweverOftenItWasStored(t *testing.T) {
	endedEarly := false
	for seed := range uint64(3) {
		random, objects := rand.New(rand.NewPCG(seed, 0)), storetest.New()
		all := history(random, 900)
		inLedger, links := slices.Clone(all), map[string]*wire.AuditLink{}
		move := func() {
			tenant := inLedger[0].Tenant
			batch := slices.DeleteFunc(slices.Clone(inLedger), func(row *wire.AuditRow) bool { return row.Tenant != tenant || random.IntN(10) == 0 }) // Some land late.
			batch = batch[:min(len(batch), 1+random.IntN(3+int(seed)*12))]
			if len(batch) == 0 {
				return
			}
			link, err := Store(t.Context(), objects, links[tenant], batch)
			if check(t, err); random.IntN(4) > 0 { // or else the leader has crashed
				links[tenant] = link
				inLedger = slices.DeleteFunc(inLedger, func(row *wire.AuditRow) bool { return slices.Contains(batch, row) })
			}
		}
		for len(inLedger) > 150 {
			move()
		}
		for _, q := range []Query{
			{Limit: 1000}, {Limit: 70}, {Tenant: "tenant1", Limit: 9}, {Tenant: "nobody", Limit: 5},
			{Who: "user12", Limit: 100}, {Since: all[random.IntN(len(all))].At, Limit: 50},
		} {
			want, got := newest(all, q, len(all)), []*wire.AuditRow(nil)
			for more := true; more; more = q.Before != "" {
				read := InLedger{newest(inLedger, q, q.Limit+1), linksFor(q, links)}
				if len(inLedger) > 20 {
					move()
				}
				page, err := Read(t.Context(), objects, q, read)
				if check(t, err); len(page.Rows) > q.Limit || len(page.Damaged) > 0 || page.Next != "" && page.Next >= cmp.Or(q.Before, "~") {
					t.Fatalf("seed %d, %+v: %d rows, next %q, damaged %v", seed, q, len(page.Rows), page.Next, page.Damaged)
				}
				got, q.Before, endedEarly = append(got, page.Rows...), page.Next, endedEarly || page.Next != "" && len(page.Rows) < q.Limit
			}
			if !sameRows(got, want) {
				t.Errorf("seed %d, %+v: got %d rows, want %d", seed, q, len(got), len(want))
			}
		}
	}
	if !endedEarly {
		t.Error("no page had to end early")
	}
}

func TestEitherCopyStandsInForTheOtherAndTheLossOfBothIsTold(t *testing.T) {
	rows := history(rand.New(rand.NewPCG(1, 0)), 1)
	for _, damaged := range []string{Prefix + "all/", Prefix + "tenants/", Prefix} {
		objects := storetest.New()
		_, err := Store(t.Context(), objects, nil, rows)
		check(t, err)
		var names []string
		for object, err := range objects.List(t.Context(), damaged, "") {
			check(t, err)
			names = append(names, object.Name)
		}
		for _, name := range names {
			check(t, cmp.Or(objects.Delete(t.Context(), name), store.Write(t.Context(), objects, name, []byte("rot"))))
		}
		for _, tenant := range []string{"", rows[0].Tenant} {
			page, err := Read(t.Context(), objects, Query{Tenant: tenant, Limit: 5}, InLedger{})
			check(t, err)
			if lost := damaged == Prefix; sameRows(page.Rows, rows) == lost || strings.HasPrefix(strings.Join(page.Damaged, ""), Prefix) != lost {
				t.Errorf("with damage under %s, %q gets %+v", damaged, tenant, page)
			}
		}
	}
}
