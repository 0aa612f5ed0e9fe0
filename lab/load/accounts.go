package load

// This file records the usage and the audit trail, and deletes crawls meanwhile, since neither may lose anything by that.

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
)

const operator = "operator"

func (d *Driver) tenantName(number int) string { return d.prefix + strconv.Itoa(number) }

// noteChange records a try as it was answered.
func (d *Driver) noteChange(r request, a answer) {
	if r.method == http.MethodGet || r.kind == "attack" {
		return
	}
	change := record.Change{Who: operator, Method: r.method, Path: r.path, Key: r.key, Status: a.status}
	if body, isTenant := r.body.(map[string]any); isTenant && r.kind == "tenant" {
		change.Tenant = body["name"].(string)
	} else {
		change.Who = d.tenantName(slices.Index(d.tenants, r.token))
		change.Tenant = change.Who
	}
	var described struct{ ID, State string }
	_ = json.Unmarshal(a.body, &described) // Many answers describe nothing.
	change.ID, change.State = described.ID, described.State
	d.client.mu.Lock()
	defer d.client.mu.Unlock()
	d.accounts.Changes = append(d.accounts.Changes, change)
}

// readBill uses one of the client's ways to call.
func (d *Driver) readBill(ctx context.Context, call func(context.Context, request, any) answer) bool {
	var list struct {
		Usage []struct {
			Tenant string
			record.Used
		}
	}
	a := call(ctx, request{kind: "usage", method: http.MethodGet, path: "/v1/usage", token: d.Token}, &list)
	bill := record.Bill{Call: a.Call, ByTenant: map[string]record.Used{}}
	for _, row := range list.Usage {
		sum := bill.ByTenant[row.Tenant]
		bill.ByTenant[row.Tenant] = record.Used{
			Pages: sum.Pages + row.Pages, NewBytes: sum.NewBytes + row.NewBytes, ByteDays: sum.ByteDays + row.ByteDays, SlotSeconds: sum.SlotSeconds + row.SlotSeconds,
		}
	}
	if a.status == http.StatusOK {
		d.accounts.Bills = append(d.accounts.Bills, bill)
	}
	return a.status == http.StatusOK
}

func (d *Driver) watchUsage(ctx context.Context) {
	for wait.Sleep(ctx, jitter(d.Workload.Watch.Accounts)) {
		d.readBill(ctx, d.once)
	}
}

// deleteEnded deletes a crawl now and then, once its archive is in the record. A deletion that has begun goes on until it is answered.
// It takes the oldest and the newest in turn, since only the first may have left the ledger.
func (d *Driver) deleteEnded(ctx, watching context.Context) {
	followed := map[*crawl]bool{}
	for _, c := range d.crawls {
		followed[c.before] = true
	}
	for turn := 0; wait.Sleep(watching, jitter(d.Workload.Watch.Delete)); turn++ {
		ended := slices.DeleteFunc(slices.Clone(d.crawls), func(c *crawl) bool {
			select {
			case <-c.settled:
				return c.Deleted || followed[c] || c.before != nil || c.series != nil || !c.last().Ended()
			default:
				return true
			}
		})
		if len(ended) == 0 {
			continue
		}
		c := ended[turn%2*(len(ended)-1)]
		if c.Plan.Sampled && c.download(watching, true) != nil || !c.poll(watching) {
			continue
		}
		r := c.request("delete", http.MethodDelete, "")
		r.key, c.Deleted = "delete", true
		if a := d.persist(ctx, r, nil); a.status != http.StatusNoContent && a.status != http.StatusNotFound { // An earlier try may have done it.
			d.surprise(r, a)
		}
	}
}

// collectAccounts reads the last bill, and the trail as each tenant and as the operator sees it.
func (d *Driver) collectAccounts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if !d.readBill(ctx, d.persist) {
		d.complain("the usage cannot be read")
	}
	d.accounts.Trails = map[string][]record.Row{}
	for number := range d.Workload.Tenants.Count {
		name := d.tenantName(number)
		d.accounts.Tenants, d.accounts.Trails[name] = append(d.accounts.Tenants, name), d.readTrail(ctx, d.tenants[number])
	}
	d.accounts.Whole = slices.DeleteFunc(d.readTrail(ctx, d.Token), func(row record.Row) bool { return !slices.Contains(d.accounts.Tenants, row.Tenant) })
}

func (d *Driver) readTrail(ctx context.Context, token string) (rows []record.Row) {
	for cursor, more := "", true; more; more = cursor != "" {
		var list struct {
			Events []record.Row
			Next   string
		}
		r := request{kind: "audit", method: http.MethodGet, path: "/v1/audit?limit=50&cursor=" + cursor, token: token}
		if a := d.persist(ctx, r, &list); a.status != http.StatusOK {
			d.surprise(r, a)
		}
		rows, cursor = append(rows, list.Events...), list.Next
	}
	return rows
}
