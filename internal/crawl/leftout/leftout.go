// Package leftout counts the links that a crawl has not followed, by their host and the reason, in lists of a bounded length.
package leftout

import (
	"cmp"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// MaxRows bounds a crawl's list, which every commit rewrites in the ledger.
	MaxRows = 32
	// maxHostBytes is the longest name that gets a row of its own, for the same reason.
	maxHostBytes = 100
)

// A Tally counts the links of one page, or of one commit. The first MaxRows pairs of a host and a reason get a row each.
// Further links are counted in a row without a host, so the sum for each reason is exact.
type Tally []*wire.LeftOut

// Count adds links to a host. It copies the name.
func (t *Tally) Count(host []byte, reason string, links int64) {
	for _, row := range *t {
		if row.Host == string(host) && row.Reason == reason {
			row.Links += links
			return
		}
	}
	if len(host) > 0 && (len(*t) >= MaxRows || len(host) > maxHostBytes) {
		t.Count(nil, reason, links)
		return
	}
	*t = append(*t, &wire.LeftOut{Host: string(host), Reason: reason, Links: links})
}

// Sum returns how many links were left out for a reason.
func (t Tally) Sum(reason string) (links int64) {
	for _, row := range t {
		if row.Reason == reason {
			links += row.Links
		}
	}
	return links
}

// Without returns the links that another tally has not counted.
func (t Tally) Without(other Tally) (rest Tally) {
	for _, row := range t {
		links := row.Links
		if i := slices.IndexFunc(other, func(o *wire.LeftOut) bool { return o.Host == row.Host && o.Reason == row.Reason }); i >= 0 {
			links -= other[i].Links
		}
		if links > 0 {
			rest.Count([]byte(row.Host), row.Reason, links)
		}
	}
	return rest
}

// Merge adds a tally to a crawl's list, and returns the list.
//
// When the list is full, a new row replaces the smallest row of the reason that has the most rows. So a thousand hosts out of scope
// cannot crowd out one ftp server. This is Metwally's Space-Saving: a host with a large part of its reason's links stays, and no count is too high.
func Merge(list []*wire.LeftOut, tally Tally) []*wire.LeftOut {
	for _, add := range tally {
		switch i := slices.IndexFunc(list, func(row *wire.LeftOut) bool { return row.Host == add.Host && row.Reason == add.Reason }); {
		case add.Host == "":
		case i >= 0:
			list[i].Links += add.Links
		case len(list) < MaxRows:
			list = append(list, &wire.LeftOut{Host: add.Host, Reason: add.Reason, Links: add.Links})
		default:
			row := rowToReplace(list)
			row.Host, row.Reason, row.Links, row.Excess = add.Host, add.Reason, add.Links, row.Links+row.Excess
		}
	}
	return list
}

func rowToReplace(list []*wire.LeftOut) *wire.LeftOut {
	rows, widest := make(map[string]int, 8), ""
	for _, row := range list {
		if rows[row.Reason]++; rows[row.Reason] > rows[widest] {
			widest = row.Reason
		}
	}
	var smallest *wire.LeftOut
	for _, row := range list {
		if row.Reason == widest && (smallest == nil || row.Links+row.Excess < smallest.Links+smallest.Excess) {
			smallest = row
		}
	}
	return smallest
}

// HostLinks are the links to one host that were left out for one reason, as users see them.
type HostLinks struct {
	Host   string `json:"host"`
	Reason string `json:"reason" doc:"As in skips. The files among the links that are out_of_scope are listed apart, as file_out_of_scope."`
	Links  int64  `json:"links" doc:"At least so many. A link counts each time that a page names it."`
}

// Rows returns a crawl's list with the largest row first.
func Rows(list []*wire.LeftOut) (rows []HostLinks) {
	for _, row := range list {
		rows = append(rows, HostLinks{row.Host, row.Reason, row.Links})
	}
	slices.SortStableFunc(rows, func(a, b HostLinks) int { return cmp.Compare(b.Links, a.Links) })
	return rows
}
