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

func TestAConnectionToAnAddressRestsForUpToASecond(t *testing.T) {
	// Each crawl asks every 4 s, which together occupies 16 connections.
	for flag, want := range map[string]float64{"--max-width=16": 1, "--max-width=20": 0.8} {
		m := neighbours(func(int) int { return 8 }, untouched)
		for _, c := range m.Crawls {
			c.Plan.Delay = 2 * time.Second
		}
		m.Workload.Cluster.Flags = []string{flag}
		near(t, "the share with "+flag, Judge(&m.Run).Share5m.Least, want, 0.015)
	}
}

func TestOnlyAHalvingThatTheSitesCalledForIsExcused(t *testing.T) {
	halvedTo := func(least int) func(int) int {
		return func(second int) int {
			if second <= 100 {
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
	for name, test := range map[string]struct {
		width  int
		doctor func(int, int, *web.Request)
		due    int
		share  float64
	}{
		"without cause":          {16, untouched, 0, 0.937},
		"one site refuses":       {16, refuse(1), 0, 0.937},
		"two sites refuse":       {16, refuse(2), 1, 1},
		"halved more than twice": {2, refuse(32), 1, 0.915},
	} {
		report := Judge(&neighbours(halvedTo(test.width), test.doctor).Run)
		if due := report.Tail.Addresses[0].DueHalvings; len(due) != test.due {
			t.Errorf("%s: halvings were due at %v", name, due)
		}
		near(t, name, report.Share5m.Fractions.Quantile(0.5), test.share, 0.01)
	}
}

func TestSlownessIsDueOneHalvingOnceItHasLasted(t *testing.T) {
	for name, test := range map[string]struct {
		seconds      int
		takes, stall time.Duration // of which the site sees only the first
		due          int
	}{
		"twice as slow":             {10, 2 * time.Second, 0, 1},
		"a little slower":           {10, 1900 * ms, 0, 0},
		"for a moment":              {3, 2 * time.Second, 0, 0},
		"for two minutes":           {120, 2 * time.Second, 0, 1},
		"with the server's stalls":  {10, 1600 * ms, 900 * ms, 1},
		"with the server's hiccups": {10, 1600 * ms, 300 * ms, 0},
	} {
		m := neighbours(func(int) int { return 32 }, func(second, _ int, r *web.Request) {
			if 100 <= second && second < 100+test.seconds {
				r.End = r.Start + test.takes
			}
		})
		for second := range time.Duration(test.seconds) {
			woke := (100 + second) * time.Second
			m.Log.Stalls = append(m.Log.Stalls, web.Stall{From: woke - test.stall, Until: woke})
		}
		if due := Judge(&m.Run).Tail.Addresses[0].DueHalvings; len(due) != test.due {
			t.Errorf("%s: halvings were due at %v", name, due)
		}
	}
}
