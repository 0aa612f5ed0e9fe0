package audit

// This file judges the tenants' usage and their audit trails.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/lab/record"
)

func (a *auditor) checkAccounts() {
	if a.Workload.Watch.Accounts == 0 {
		return
	}
	a.open(Usage, Trail)
	for number, tenant := range a.Accounts.Tenants {
		own := slices.DeleteFunc(slices.Clone(a.stories), func(s *story) bool { return s.Plan.Tenant != number })
		a.checkBills(tenant, own)
		a.checkTrail(tenant)
	}
}

// checkBills requires that no bill is below an earlier one, or below the counts that had been shown, and that the last is exact.
func (a *auditor) checkBills(tenant string, crawls []*story) {
	var last record.Used
	for _, bill := range a.Accounts.Bills {
		least := record.Progress{}
		for _, s := range crawls {
			known := s.knownAt(bill.Sent)
			least.Saved, least.Bytes = least.Saved+known.Saved, least.Bytes+known.Bytes
		}
		used := bill.ByTenant[tenant]
		if least = highest(least, record.Progress{Saved: last.Pages, Bytes: last.NewBytes}); used.Pages < least.Saved || used.NewBytes < least.Bytes {
			a.breach(Usage, "at %s %s has %d pages and %d bytes, after %d and %d had been shown", at(bill.Received), tenant, used.Pages, used.NewBytes, least.Saved, least.Bytes)
		}
		last = used
	}
	var want record.Progress
	var open float64
	for _, s := range crawls {
		if s.ID == "" && !s.Skipped { // It may have been made all the same, which is a breach of its own.
			return
		}
		want.Saved, want.Bytes = want.Saved+s.Last().Saved, want.Bytes+s.Last().Bytes
		for _, r := range s.requests {
			open += (r.End - r.Start).Seconds()
		}
	}
	if last.Pages != want.Saved || last.NewBytes != want.Bytes {
		a.breach(Usage, "%s ends with %d pages and %d bytes, and its crawls with %d and %d", tenant, last.Pages, last.NewBytes, want.Saved, want.Bytes)
	}
	// A crash loses the time of uncommitted requests, and a slot is also held while the worker connects or is frozen.
	if last.SlotSeconds < open/2 || last.SlotSeconds > 2*open+10 {
		a.breach(Usage, "%s has %.1f slot-seconds, and its requests were open for %.1f s", tenant, last.SlotSeconds, open)
	}
}

// A deed is all tries of a call with one idempotency key, or one try without a key.
type deed struct {
	record.Change      // the try that was confirmed, if any was
	confirmed, doubted bool
}

func deedsOf(changes []record.Change, tenant string) map[string]*deed {
	deeds := map[string]*deed{}
	for i, c := range changes {
		if c.Tenant != tenant {
			continue
		}
		name := fmt.Sprint(c.Method, c.Path, " ", c.Key)
		if c.Key == "" {
			name += fmt.Sprint(i)
		}
		if deeds[name] == nil {
			deeds[name] = &deed{Change: c}
		}
		if d := deeds[name]; c.Status/100 == 2 && !d.confirmed {
			d.Change, d.confirmed = c, true
		} else if c.Status == 0 || c.Status >= 500 {
			d.doubted = true
		}
	}
	return deeds
}

// hasChanged is false of an order that has found its crawl ended, and is answered with that as it is.
func (d *deed) hasChanged() bool {
	tooLate := d.State == record.Finished || d.State == record.Cancelled && !strings.HasSuffix(d.Path, "/cancel")
	return d.confirmed && (d.Status == http.StatusCreated || !tooLate)
}

// checkTrail requires one row for each confirmed change, at most one for each that is in doubt, and no other.
func (a *auditor) checkTrail(tenant string) {
	type call struct{ who, method, path string }
	rows := a.Accounts.Trails[tenant]
	found, least, most, made := map[call]int{}, map[call]int{}, map[call]int{}, map[string]int{}
	for _, row := range rows {
		found[call{row.Who, row.Method, row.Path}]++
		if row.Status == http.StatusCreated {
			made[row.Subject]++
		}
		if row.Tenant != tenant {
			a.breach(Trail, "%s is shown a row of %s", tenant, row.Tenant)
		}
	}
	for _, d := range deedsOf(a.Accounts.Changes, tenant) {
		c := call{d.Who, d.Method, d.Path}
		if d.confirmed || d.doubted {
			most[c]++
		}
		if d.hasChanged() {
			least[c]++
		}
		if isNewCrawl := d.confirmed && d.Status == http.StatusCreated && d.State != ""; isNewCrawl && made["crawls/"+d.ID] != 1 {
			a.breach(Trail, "%d rows say that %s has made the crawl %s", made["crawls/"+d.ID], tenant, d.ID)
		}
	}
	for c, n := range least {
		if found[c] < n {
			a.breach(Trail, "%s has %d rows for %v, of which %d were confirmed", tenant, found[c], c, n)
		}
	}
	for c, n := range found {
		if n > most[c] {
			a.breach(Trail, "%s has %d rows for %v, of which at most %d can have been made", tenant, n, c, most[c])
		}
	}
	if shown := slices.DeleteFunc(slices.Clone(a.Accounts.Whole), func(row record.Row) bool { return row.Tenant != tenant }); !slices.Equal(shown, rows) {
		a.breach(Trail, "the operator is shown %d rows of %s, and not the %d that it is shown itself", len(shown), tenant, len(rows))
	}
}
