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

func TestRecoveryIsHeldToItsBar(t *testing.T) {
	const takes = takeoverTakes + 102*ms
	for name, test := range map[string]struct {
		bar    time.Duration
		says   string // nothing, if the bar is met
		doctor func(scene)
	}{
		"just in time":       {takes, "", func(scene) {}},
		"a millisecond late": {takes - ms, "3.10 s", func(scene) {}},
		"nothing to judge":   {time.Hour, "no fault", func(s scene) { s.Faults = nil }},
		"never saves again": {time.Hour, "Inf", func(s scene) {
			s.c.Statuses, s.c.Archives, s.c.CutOff, s.c.FinishedAt = s.c.Statuses[:takeoverAfter+1], nil, true, 0
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			s.Workload.Judge.Recovery = test.bar
			test.doctor(s)
			report := Judge(&s.Run)
			i := slices.IndexFunc(report.Checks, func(c Check) bool { return c.Name == Recovery })
			if i < 0 || report.Passed() != (test.says == "") || !strings.Contains(strings.Join(report.Checks[i].Examples, "\n"), test.says) {
				t.Errorf("want a verdict on recovery that says %q, got\n%v", test.says, report)
			}
		})
	}
}

func TestAKnownBugExcusesNoRecoveryBeyondItsFloor(t *testing.T) {
	for floor, passes := range map[time.Duration]bool{takeoverTakes + time.Second: true, takeoverTakes: false} {
		s := newScene()
		bars := &s.Workload.Judge
		bars.Recovery, bars.KnownIssues.Recovery.Issue, bars.KnownIssues.Recovery.Floor = time.Second, 168, floor
		if report := Judge(&s.Run); report.Passed() != passes {
			t.Errorf("with a floor of %v: %v", floor, report)
		}
	}
}

func TestOneCrawlInAHundredMayRecoverLateFromEachFault(t *testing.T) {
	for name, test := range map[string]struct {
		slow, slowAlone int // of a hundred, those that are slow, and how many of those have a fault of their own
		passes          bool
	}{"one": {1, 0, true}, "two": {2, 0, false}, "one in a fault of its own": {1, 1, false}} {
		m := newModel(200, time.Minute)
		m.Workload.Judge.Recovery = 4 * time.Second
		var rack []string
		for i := range 100 {
			site := web.Site{Name: "own" + strings.Repeat("a", i%10) + strings.Repeat("b", i/10), Pages: 25, LatencyMS: 100}
			m.crawl(workload.Crawl{Site: site}, 200*ms)
			if i < test.slow { // Its pages after the fault are shown 2 s late.
				for n := range m.Crawls[i].Statuses[takeoverAfter+1:] {
					m.Crawls[i].Statuses[takeoverAfter+1+n].Received += 2 * time.Second
				}
			}
			if i >= test.slowAlone {
				rack = append(rack, m.Faults[i].Nodes...)
			}
		}
		m.Faults = m.Faults[:test.slowAlone+1]
		m.Faults[test.slowAlone].Nodes = rack
		if report := Judge(&m.Run); len(report.Recovery) != 100 || report.Passed() != test.passes || !test.passes && !slices.Equal(report.Broken(), []string{Recovery}) {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}

func TestAHolderThatOutlastsAFaultHasRecoveredWhenItSavesAgain(t *testing.T) {
	s := newScene()
	s.Faults = slices.Insert(s.Faults, 0, record.Fault{At: time.Second, Until: 1100 * ms, Do: workload.Freeze, Nodes: s.Faults[0].Nodes})
	// The first second is disregarded. The next page is asked for at 2.01 s, and takes 100 ms.
	near(t, "recovery", Judge(&s.Run).Faults[0].Recovery.Quantile(1), 1.112, 1e-9)
}
