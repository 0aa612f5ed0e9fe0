package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Phases says where the crawls that have a stretch lost time, against a crawl that only its site and politeness hold back.
type Phases struct {
	Ideal           Sample `json:"ideal"`    // what that crawl would take
	Starting        Sample `json:"starting"` // from the submission to the first request
	StartingLessDNS Sample `json:"starting_less_dns"`
	Fetching        Sample `json:"fetching"` // from there to the last answer, less the ideal
	Ending          Sample `json:"ending"`   // from there to the state "finished"
	Lost            Sample `json:"lost"`     // the three together
	// Last counts the hundredth of the crawls that lost most, by their worst phase, their group, and whether they met a fault.
	Last map[string]int `json:"last"`
}

func (a *auditor) measurePhases() Phases {
	type straggler struct {
		lost time.Duration
		why  string
	}
	p := Phases{Last: map[string]int{}}
	var stragglers []straggler
	for _, s := range a.stories {
		if !s.timed() || !s.hasStretch || s.usage.shared || len(s.requests) == 0 || s.took() == never {
			continue
		}
		first, last, end, ideal := s.requests[0].Start, time.Duration(0), s.Submit.Sent+s.took(), s.ideal()
		for _, r := range s.requests {
			last = max(last, min(r.End, end))
		}
		starting, fetching, ending := first-s.Submit.Sent, last-first-ideal, end-last
		p.Ideal.add(ideal)
		p.Starting.add(starting)
		p.StartingLessDNS.add(s.start())
		p.Fetching.add(fetching)
		p.Ending.add(ending)
		p.Lost.add(s.took() - ideal)

		phase := map[time.Duration]string{starting: "starting", fetching: "fetching", ending: "ending"}[max(starting, fetching, ending)]
		why := fmt.Sprintf("%s (%s)", phase, s.Plan.Group)
		if !a.calm(s.Submit.Sent, end) {
			why = fmt.Sprintf("%s (%s, at a fault)", phase, s.Plan.Group)
		}
		stragglers = append(stragglers, straggler{s.took() - ideal, why})
	}
	slices.SortStableFunc(stragglers, func(a, b straggler) int { return cmp.Compare(b.lost, a.lost) })
	for _, s := range stragglers[:(len(stragglers)+99)/100] {
		p.Last[s.why]++
	}
	return p
}

func (ph Phases) print(p *printer) {
	if len(ph.Lost) == 0 {
		return
	}
	p.sample("ideal time", ph.Ideal, showSeconds)
	p.sample("time beyond that", ph.Lost, showSeconds)
	p.sample("  starting", ph.Starting, showSeconds)
	if !slices.Equal(ph.Starting, ph.StartingLessDNS) {
		p.sample("    less DNS", ph.StartingLessDNS, showSeconds)
	}
	p.sample("  fetching", ph.Fetching, showSeconds)
	p.sample("  ending", ph.Ending, showSeconds)
	var counts []string
	for _, why := range slices.Sorted(maps.Keys(ph.Last)) {
		counts = append(counts, fmt.Sprintf("%d %s", ph.Last[why], why))
	}
	p.row("  last 1% lost most in", "%s", strings.Join(counts, ", "))
}
