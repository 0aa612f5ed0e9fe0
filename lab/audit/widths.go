package audit

// This file shows what the cluster says of its widths beside what the sites saw. No verdict rests on it.

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
)

// Widths counts the changes that the leaders logged.
type Widths struct {
	Reasons  []Count `json:"reasons"`
	Narrowed []Count `json:"narrowed"` // by address or host, without trials
}

func narrows(w record.WidthChange) bool { return w.To < w.From && w.Reason != "trial" }

// addressNumber is zero for a host, and for an address that a host has to itself.
func addressNumber(w record.WidthChange) int {
	return web.ServerAt(net.ParseIP(strings.TrimPrefix(w.Server, "address/")))
}

// gatherWidths gives each address its changes, in order.
func (a *auditor) gatherWidths() Widths {
	var (
		byAddress         = map[int][]record.WidthChange{}
		reasons, narrowed = map[string]int{}, map[string]int{}
	)
	for _, w := range slices.SortedStableFunc(slices.Values(a.Widths), func(a, b record.WidthChange) int { return cmp.Compare(a.At, b.At) }) {
		name := w.Server
		if number := addressNumber(w); number != 0 {
			byAddress[number], name = append(byAddress[number], w), fmt.Sprint("address ", number)
		}
		if reasons[w.Reason]++; narrows(w) {
			narrowed[name]++
		}
	}
	for _, d := range a.addresses {
		d.widths = byAddress[d.number]
	}
	return Widths{commonestFirst(reasons), commonestFirst(narrowed)}
}

// narrowedIn gives the reason for the last narrowing in a period, or in the hold before it.
func (d *address) narrowedIn(p period) string {
	for _, w := range slices.Backward(d.widths) {
		if narrows(w) && p.from-holdAfterTrouble <= w.At && w.At < p.until {
			return w.Reason
		}
	}
	return ""
}

func showWidth(w record.WidthChange) string {
	return strings.TrimSpace(fmt.Sprintf("%.0f s: %d to %d, %s %s", w.At.Seconds(), w.From, w.To, w.Reason, w.Tenant))
}
