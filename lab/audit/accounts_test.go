package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/record"
)

// fairAccounts has a tenant with one deleted crawl, whose submission was sent twice, and an order that got no answer.
func fairAccounts() *auditor {
	const path = "/v1/crawls/c"
	a := &auditor{Run: &record.Run{}}
	a.Workload.Watch.Accounts = time.Second
	progress := record.Progress{Saved: 5, Bytes: 500}
	crawl := &record.Crawl{ID: "c", Statuses: []record.Status{{Call: record.Call{Received: 2}, Progress: progress}}}
	a.stories = []*story{{Crawl: crawl, auditor: a, highs: []record.Progress{progress}}}
	bill := func(at time.Duration, pages int64) record.Bill {
		return record.Bill{Call: record.Call{Sent: at}, ByTenant: map[string]record.Used{"t": {Pages: pages, NewBytes: 100 * pages}}}
	}
	rows := []record.Row{
		{Tenant: "t", Who: "t", Method: "DELETE", Path: path, Status: 204},
		{Tenant: "t", Who: "t", Method: "POST", Path: "/v1/crawls", Status: 201, Subject: "crawls/c"},
	}
	a.Accounts = record.Accounts{
		Tenants: []string{"t"}, Bills: []record.Bill{bill(0, 2), bill(1, 3), bill(3, 5), bill(4, 5)}, Trails: map[string][]record.Row{"t": rows},
		Changes: []record.Change{
			{Tenant: "t", Who: "t", Method: "POST", Path: "/v1/crawls", Key: "k"},
			{Tenant: "t", Who: "t", Method: "POST", Path: "/v1/crawls", Key: "k", Status: 201, ID: "c", State: record.Running},
			{Tenant: "t", Who: "t", Method: "POST", Path: path + "/resume"},
			{Tenant: "t", Who: "t", Method: "POST", Path: path + "/suspend", Status: 200, State: record.Finished},
			{Tenant: "t", Who: "t", Method: "PATCH", Path: path, Status: 409},
			{Tenant: "t", Who: "t", Method: "DELETE", Path: path, Status: 204},
		},
	}
	return a
}

func TestWrongAccountsAreFound(t *testing.T) {
	addRow := func(row record.Row) func(*record.Accounts) {
		return func(a *record.Accounts) { a.Trails["t"] = append(a.Trails["t"], row) }
	}
	setBill := func(i int, used record.Used) func(*record.Accounts) {
		return func(a *record.Accounts) { a.Bills[i].ByTenant["t"] = used }
	}
	for name, c := range map[string]struct {
		spoil  func(*record.Accounts)
		breaks string
	}{
		"nothing":                    {func(*record.Accounts) {}, ""},
		"a row of a doubtful change": {addRow(record.Row{Tenant: "t", Who: "t", Method: "POST", Path: "/v1/crawls/c/resume"}), ""},
		"usage that falls":           {setBill(1, record.Used{Pages: 1, NewBytes: 300}), Usage},
		"usage behind the counts":    {setBill(2, record.Used{Pages: 4, NewBytes: 500}), Usage},
		"a byte too many":            {setBill(3, record.Used{Pages: 5, NewBytes: 501}), Usage},
		"slot time without requests": {setBill(3, record.Used{Pages: 5, NewBytes: 500, SlotSeconds: 60}), Usage},
		"a missing row":              {func(a *record.Accounts) { a.Trails["t"] = a.Trails["t"][1:] }, Trail},
		"a row twice":                {func(a *record.Accounts) { addRow(a.Trails["t"][1])(a) }, Trail},
		"a row of another crawl":     {func(a *record.Accounts) { a.Trails["t"][1].Subject = "crawls/d" }, Trail},
		"a row of a refusal":         {addRow(record.Row{Tenant: "t", Who: "t", Method: "PATCH", Path: "/v1/crawls/c"}), Trail},
		"another tenant's row":       {func(a *record.Accounts) { a.Trails["t"][0].Tenant = "u" }, Trail},
	} {
		a := fairAccounts()
		c.spoil(&a.Accounts)
		a.Accounts.Whole = slices.Clone(a.Accounts.Trails["t"])
		a.checkAccounts()
		for _, check := range a.checks {
			if (check.Breaches > 0) != (check.Name == c.breaks) {
				t.Errorf("%s: %+v", name, check)
			}
		}
	}
}
