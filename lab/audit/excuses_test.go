package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

func wantStarved(t *testing.T, m *model) {
	t.Helper()
	r := Judge(&m.Run)
	t.Logf("share %.3f, the old figure %.3f, due at %v", r.Share5m.Least, r.OldShares.Share5m.Least, r.Tail.Addresses[0].DueHalvings)
	if !slices.Contains(r.Broken(), Shares) {
		t.Error("the crawls were starved, and passed")
	}
}

// The sites are slow for 12 s in every 40, whatever their load. The cluster halves each time.
func TestAHalvingThatDidNotHelpIsNotDueAgain(t *testing.T) {
	widths, width, held := make([]int, 301), 32, 0
	for second := range widths {
		if second%40 == 19 {
			width, held = (width+1)/2, second+30
		} else if second >= held {
			width = min(32, width+1)
		}
		widths[second] = width
	}
	wantStarved(t, neighbours(func(second int) int { return widths[second] }, func(second, _ int, r *web.Request) {
		if 10 <= second%40 && second%40 < 22 {
			r.End = r.Start + 2*time.Second
		}
	}))
}

// One round of answers is slow. Only if the cluster then stands still do they stay the latest for five seconds.
func TestTheClustersSilenceMakesNoHalvingDue(t *testing.T) {
	wantStarved(t, neighbours(func(second int) int {
		switch {
		case second <= 100:
			return 32
		case second < 107:
			return 0
		}
		return min(32, 12+max(0, second-137))
	}, func(second, _ int, r *web.Request) {
		if second == 100 {
			r.End = r.Start + 2*time.Second
		}
	}))
}

// Two of 32 sites are down. The cluster leaves the thirty others one connection.
func TestTwoSitesThatAreDownMakeOneHalvingDue(t *testing.T) {
	m := neighbours(func(second int) int { return max(1, 32>>((second+29)/30)) }, untouched)
	m.Log.Requests = slices.DeleteFunc(m.Log.Requests, func(r web.Request) bool { return r.Crawl < 2 })
	for n := range 2 {
		m.Crawls[n].Plan.Site.Trouble = web.Answers503
		m.Log.Sites[n] = m.Crawls[n].Plan.Site.Domain()
		for at := time.Duration(n) * time.Second; at < m.End; at += 10 * time.Second {
			r := m.serve(n, web.Seed, at)
			r.Status, r.Troubled, r.End = 503, true, at+ms
		}
	}
	m.Log.Born = make([]time.Duration, 32)
	wantStarved(t, m)
}

// The name fails for 5 s, and the crawler asks again after five minutes.
func TestAStartCountsTheCrawlersOwnPauses(t *testing.T) {
	const second = time.Second
	m, site := newModel(10, 6*time.Minute), web.Site{Name: "one", LatencyMS: 100, Trouble: web.NameFails, TroubleForS: 5}
	m.submit(workload.Crawl{At: 10 * second, Site: site, IgnoreRobots: true})
	m.serve(0, web.Seed, 310*second)
	m.Log.Born, m.Log.Lookups = []time.Duration{10 * second}, map[string]web.Lookup{site.Domain(): {Asked: 10 * second, Given: 310 * second}}
	near(t, "the start", Judge(&m.Run).Start[0], 295, 0.001)
}

func TestACrawlThatNeverRanFailsAtAFullHostToo(t *testing.T) {
	m := newModel(10, time.Minute)
	for range 2 {
		m.submit(workload.Crawl{Site: web.Site{Name: "one", Pages: 300, LatencyMS: 100}, Terms: workload.Terms{Delay: 100 * ms}, IgnoreRobots: true}).CutOff = true
	}
	m.Crawls[1].Statuses[0].State = record.Queued
	for page := range int64(200) {
		m.serve(0, web.NewRef(web.Page, 0, page), time.Duration(page)*300*ms)
	}
	if r := Judge(&m.Run); r.Passed() {
		t.Error("a crawl that got no turn passed")
	}
}
