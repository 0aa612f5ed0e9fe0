package audit

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// neighbours has 32 crawls without rests at one address for 5 minutes. In each second, as many make a request as width says.
func neighbours(width func(second int) int, doctor func(second, crawl int, r *web.Request)) *model {
	const crawls, seconds = 32, 301
	m := newModel(100, seconds*time.Second)
	m.Workload.DNS, m.Workload.Judge.Share5m = true, 0.9
	for i := range crawls {
		m.submit(workload.Crawl{Group: "steady", Site: web.Site{Name: fmt.Sprint("s", i), LatencyMS: 1000, Server: 7}, IgnoreRobots: true, Background: true})
	}
	var pages [crawls]int64
	for second, n := 0, 0; second < seconds; second++ {
		for range width(second) {
			doctor(second, n, m.serve(n, web.NewRef(web.Page, 0, pages[n]), time.Duration(second)*time.Second))
			pages[n]++
			n = (n + 1) % crawls
		}
	}
	return m
}

func untouched(int, int, *web.Request) {}

func TestTheOperatorsCeilingLowersWhatIsOwed(t *testing.T) {
	for flags, want := range map[string]float64{"": 0.5, "--max-width=16": 1, "--max-width 16": 1, "--max-width=20": 0.8} {
		m := neighbours(func(int) int { return 16 }, untouched)
		m.Workload.Cluster.Flags = strings.Fields(flags)
		report := Judge(&m.Run)
		near(t, "the share with "+flags, report.Share5m.Least, want, 0.01)
		near(t, "the old figure", report.OldShares.Share5m.Least, 0.5, 0.01)
	}
}

func TestOnlyAHalvingThatTheSitesCalledForIsExcused(t *testing.T) {
	halvedTo := func(least int) func(int) int {
		return func(second int) int {
			if second == 99 { // which leaves room for slow answers
				return 0
			} else if second <= 100 {
				return 32
			}
			return min(32, least+max(0, second-130))
		}
	}
	refuse := func(hosts int) func(int, int, *web.Request) {
		return func(second, crawl int, r *web.Request) {
			if second == 100 && crawl < hosts {
				r.Status = 503
			}
		}
	}
	slowDown := func(second, _ int, r *web.Request) {
		if second == 100 {
			r.Start -= time.Second
		}
	}
	for name, test := range map[string]struct {
		width  int
		doctor func(int, int, *web.Request)
		due    int
		share  float64
	}{
		"without cause":          {16, untouched, 0, 0.937},
		"one site refuses":       {16, refuse(1), 0, 0.937},
		"two sites refuse":       {16, refuse(2), 1, 1},
		"twice as slow":          {16, slowDown, 1, 1},
		"halved more than twice": {2, refuse(32), 1, 0.915},
	} {
		report := Judge(&neighbours(halvedTo(test.width), test.doctor).Run)
		if due := report.Tail.Addresses[0].DueHalvings; len(due) != test.due {
			t.Errorf("%s: halvings were due at %v", name, due)
		}
		near(t, name, report.Share5m.Fractions.Quantile(0.5), test.share, 0.01)
	}
}
