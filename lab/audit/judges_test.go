package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

func TestARequestIsAllowedOneRoundTripAndNoMore(t *testing.T) {
	for _, delay := range []time.Duration{0, 200 * ms} {
		for trips := range time.Duration(3) {
			const trip, latency = 50 * ms, 100 * ms
			m := newModel(10, 6*time.Minute)
			m.submit(workload.Crawl{Site: web.Site{Name: "one", LatencyMS: 100}, Terms: workload.Terms{Delay: delay}, IgnoreRobots: true, Background: true})
			cycle := latency + delay + (1+trips)*trip
			for page := int64(0); time.Duration(page)*cycle < m.End; page++ {
				m.serve(0, web.NewRef(web.Page, 0, page), time.Duration(page)*cycle).RoundTripUS = uint32(trip.Microseconds())
			}
			report := Judge(&m.Run)
			near(t, "share", report.Share5m.Least, float64(latency+delay+trip)/float64(cycle), 0.005)
			near(t, "the old figure", report.OldShares.Share5m.Least, float64(latency+delay)/float64(cycle), 0.005)
		}
	}
}

func TestAStartLeavesOutOnlyTheLookup(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct{ asked, given, start time.Duration }{
		"a slow name":            {10*second + 100*ms, 14*second + 900*ms, 200 * ms},
		"a late question":        {14 * second, 15 * second, 4 * second},
		"a late request":         {10 * second, 11 * second, 4 * second},
		"another crawl's lookup": {second, 6 * second, 5 * second},
	} {
		m, site := newModel(10, time.Minute), web.Site{Name: "one", LatencyMS: 100, NameMS: 1000}
		m.Workload.Judge.Starts = true
		m.submit(workload.Crawl{At: 10 * second, Site: site, IgnoreRobots: true})
		m.serve(0, web.Seed, 15*second)
		m.Log.Lookups = map[string]web.Lookup{site.Domain(): {Asked: test.asked, Given: test.given}}
		report := Judge(&m.Run)
		near(t, name, report.Start[0], test.start.Seconds(), 1e-6)
		near(t, "the old figure", report.StartWithDNS[0], 5, 1e-6)
		if slices.Contains(report.Broken(), Starts) != (test.start > startsWithin) {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestOnlyAtAFullHostAreCrawlsJudgedByTheirTurns(t *testing.T) {
	for name, test := range map[string]struct {
		pages, turns int
		takes        []int // the crawls, in turn
		says         string
	}{
		"a full host":      {110, 200, []int{0, 1}, ""},
		"a host with room": {100, 190, []int{0, 1}, "had not finished when the run ended: "},
		"unequal turns":    {150, 200, []int{0, 0, 1}, "turns at its full host"},
		"an idle host":     {110, 100, []int{0, 1}, "stood idle"},
	} {
		m := newModel(10, time.Minute)
		for range 2 {
			m.submit(workload.Crawl{Site: web.Site{Name: "one", Pages: test.pages, LatencyMS: 100}, Terms: workload.Terms{Delay: 100 * ms}, IgnoreRobots: true}).CutOff = true
		}
		var pages [2]int64
		for turn := range test.turns {
			n := test.takes[turn%len(test.takes)]
			m.serve(n, web.NewRef(web.Page, 0, pages[n]), time.Duration(turn)*300*ms)
			pages[n]++
		}
		report := Judge(&m.Run)
		if report.Passed() != (test.says == "") || !strings.Contains(report.String(), test.says) || report.Unfinished.Crawls != 2 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestOnlyARetryMaySendAHeadForWhatItsCrawlWasServed(t *testing.T) {
	for _, test := range []struct {
		how     string
		page    int64
		allowed bool
	}{{workload.Retry, 0, true}, {workload.Retry, 1, false}, {workload.Dedup, 0, false}} {
		m, site := newModel(10, time.Minute), web.Site{Name: "one", Pages: 9, LatencyMS: 100}
		first := m.submit(workload.Crawl{Site: site, IgnoreRobots: true})
		m.serve(0, web.Seed, time.Second)
		m.submit(workload.Crawl{At: 5 * time.Second, Site: site, IgnoreRobots: true, Follows: first.Plan.Name, How: test.how})
		m.serve(1, web.NewRef(web.Page, 0, 2), 6*time.Second).Status = 500
		m.serve(1, web.NewRef(web.Page, 0, test.page), 8*time.Second).Head = true
		report := Judge(&m.Run)
		if strings.Contains(report.String(), "had not been served") == test.allowed || (report.Totals.InheritedHeads == 1) != test.allowed {
			t.Errorf("%+v: %v", test, report)
		}
	}
}

func TestTheTailSaysWhereAndWhyACrawlStoodStill(t *testing.T) {
	m := neighbours(func(int) int { return 32 }, untouched)
	stopped := func(t time.Duration) bool { return 100*time.Second <= t && t < 160*time.Second }
	m.Log.Requests = slices.DeleteFunc(m.Log.Requests, func(r web.Request) bool { return r.Crawl == 3 && stopped(r.Start) })
	c := m.Crawls[3]
	for now := time.Second; now < m.End; now += 5 * time.Second {
		limit := map[bool]string{true: "cpu", false: "politeness"}[stopped(now)]
		c.Statuses = append(c.Statuses, record.Status{Call: instant(now), State: record.Running, Standing: record.Standing{Limit: limit}})
	}
	c.Holders = []record.Holder{{Call: instant(time.Second), Worker: "a-4-2"}, {Call: instant(200 * time.Second), Lease: record.Lease{Token: 1}, Worker: "b-5-1"}}
	report := Judge(&m.Run)
	if d := report.Tail.Lists[0].Crawls; len(d) != 1 || d[0].Crawl != c.Plan.Name || d[0].Lost != 60 || d[0].WorstAt != 100 || d[0].machine() != "a-4" {
		t.Errorf("the last by share: %v", d)
	}
	if !strings.Contains(report.String(), "1: steady, crowded address, no fault; lost in stops of over 2 s; status named cpu") {
		t.Error(report)
	}
}
