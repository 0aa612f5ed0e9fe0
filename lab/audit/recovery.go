package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/workload"
)

// aftermath is for how long after a fault new crawls and the store's traffic are put down to it.
const aftermath = 10 * time.Second

// A Fault is one fault, the recovery of the crawls whose holders it hit, and its aftermath.
type Fault struct {
	AtSeconds float64   `json:"at"`
	Do        string    `json:"do"`
	Nodes     []string  `json:"nodes"`
	Recovery  Sample    `json:"recovery"`
	Slowest   []Orphan  `json:"slowest"`
	Largest   []Orphan  `json:"largest"`
	Start     Sample    `json:"start"`
	Stretch   Sample    `json:"stretch"`         // of the crawls that began or finished in the next two minutes
	Elsewhere Sample    `json:"elsewhere"`       // see story.pace
	Status    Sample    `json:"status"`          // how long answers about crawls took while the store was away
	Store     []Traffic `json:"store,omitempty"` // before the fault, and after it
}

// An Orphan is one crawl's recovery, in seconds from the fault. Asked and Answered
// are of the first page that its next holder saved, and zero if the archive is unknown.
type Orphan struct {
	Crawl      string  `json:"crawl"`
	Discovered int64   `json:"discovered"`
	Asked      float64 `json:"asked"`
	Answered   float64 `json:"answered"`
	Saved      float64 `json:"saved"`
}

// Traffic is what a metered store was asked in some period. The maps are by kind of request.
type Traffic struct {
	Requests      map[string]int64 `json:"requests"`
	Bytes         map[string]int64 `json:"bytes"`
	BusiestSecond int              `json:"busiest_second"` // in requests, as they arrived
	LongestWait   float64          `json:"longest_wait"`
}

func (a *auditor) measureFault(f record.Fault, r *Report) Fault {
	result := Fault{AtSeconds: f.At.Seconds(), Do: f.Do, Nodes: f.Nodes}
	var orphans []Orphan
	for _, s := range a.stories {
		if wait, ok := s.recovery(f); ok {
			result.Recovery.add(wait)
			r.Recovery.add(wait)
			orphans = append(orphans, s.orphan(f, wait))
		}
		if lease, hit := s.hitBy(f); hit && f.Do == workload.Freeze && s.replacedAt(lease) < f.Until {
			r.Totals.Fenced++
		}
		for _, status := range s.Statuses {
			if storeIsAway(f) && f.At < status.Sent && status.Sent < f.Until {
				result.Status.add(status.Received - status.Sent)
			}
		}
		soon := func(t time.Duration) bool { return f.At <= t && t < f.At+2*time.Minute }
		if s.hasStretch && !s.usage.shared && (soon(s.Submit.Sent) || soon(s.Submit.Sent+s.took())) {
			result.Stretch = append(result.Stretch, s.stretch)
		}
		if pace, ok := s.pace(f); ok {
			result.Elsewhere = append(result.Elsewhere, pace)
		}
		if since := s.Submit.Sent - f.At; since >= 0 && (since < aftermath || storeIsAway(f) && s.Submit.Sent < f.Until) && !s.Plan.Background {
			var w Waits
			s.addWaits(&w)
			result.Start = append(result.Start, w.Start...)
		}
	}
	result.Slowest = top(orphans, func(o Orphan) float64 { return o.Saved })
	result.Largest = top(orphans, func(o Orphan) float64 { return float64(o.Discovered) })
	if len(a.Usage.StoreRequests) > 0 {
		result.Store = []Traffic{a.traffic(f.At - aftermath), a.traffic(f.At)}
	}
	return result
}

// checkRecovery holds each fault to the bar by itself, so that a large and quick recovery hides no small and slow one.
func (a *auditor) checkRecovery(r *Report) {
	if len(r.Recovery) == 0 {
		a.breach(Recovery, "no fault was seen to hit a crawl's holder")
	}
	bar, known := a.Workload.Judge.Recovery, a.Workload.Judge.KnownIssues.Recovery
	beyondFloor := func(f Fault) bool { return f.Recovery.Quantile(0.99) > known.Floor.Seconds() }
	if len(r.Recovery) > 0 && !slices.ContainsFunc(r.Faults, beyondFloor) {
		a.check(Recovery).Known = known.Issue
	}
	for _, f := range r.Faults {
		if p99 := f.Recovery.Quantile(0.99); p99 > bar.Seconds() {
			a.breach(Recovery, "after the %s at %.1fs, 99 in 100 of %d crawls needed up to %s to save again, not %v", f.Do, f.AtSeconds, len(f.Recovery), showSeconds(p99), bar)
		}
	}
}

// pace divides the requests that a crawl made in a fault's aftermath by those in the same
// time before it. It is for endless crawls that the fault did not hit.
func (s *story) pace(f record.Fault) (float64, bool) {
	if _, hit := s.hitBy(f); hit || s.Plan.MustEnd() || len(s.Plan.Actions) > 0 ||
		s.Submit.Sent > f.At-2*aftermath || s.wantedUntil() < f.At+aftermath {
		return 0, false
	}
	until := func(t time.Duration) int {
		return sort.Search(len(s.requests), func(i int) bool { return s.requests[i].Start >= t })
	}
	before, after := until(f.At)-until(f.At-aftermath), until(f.At+aftermath)-until(f.At)
	return float64(after) / float64(before), before > 0
}

func top(orphans []Orphan, by func(Orphan) float64) []Orphan {
	sorted := slices.SortedFunc(slices.Values(orphans), func(a, b Orphan) int { return cmp.Compare(by(b), by(a)) })
	return sorted[:min(len(sorted), 5)]
}

func (s *story) orphan(f record.Fault, wait time.Duration) Orphan {
	o := Orphan{Crawl: s.Plan.Name, Discovered: s.knownAt(f.At).Discovered, Saved: wait.Seconds()}
	lease, _ := s.hitBy(f)
	if s.final == nil {
		return o
	}
	if i := s.savedUnder(lease); i < int64(len(s.sourceOf)) && s.sourceOf[i] >= 0 {
		first := s.requests[s.sourceOf[i]]
		o.Asked, o.Answered = (first.Start - f.At).Seconds(), (first.End - f.At).Seconds()
	}
	return o
}

func (a *auditor) traffic(from time.Duration) Traffic {
	t := Traffic{Requests: map[string]int64{}, Bytes: map[string]int64{}}
	var arrivals []time.Duration
	for _, r := range a.Usage.StoreRequests {
		if from <= r.At && r.At < from+aftermath {
			t.Requests[r.Kind]++
			t.Bytes[r.Kind] += r.Bytes
			t.LongestWait, arrivals = max(t.LongestWait, r.Wait.Seconds()), append(arrivals, r.At)
		}
	}
	slices.Sort(arrivals)
	for first, arrival := range arrivals {
		end, _ := slices.BinarySearch(arrivals, arrival+time.Second)
		t.BusiestSecond = max(t.BusiestSecond, end-first)
	}
	return t
}

// printAftermath is for runs that meter the store, as those are about recovery.
func (f Fault) printAftermath(p *printer) {
	if len(f.Status) > 0 {
		p.sample("store away: starts", f.Start, showSeconds)
		p.sample("store away: answers", f.Status, showSeconds)
	}
	if f.Store == nil || len(f.Slowest) == 0 {
		return
	}
	p.row("    slowest", "%v", f.Slowest[0])
	p.row("    largest", "%v", f.Largest[0])
	p.sample("    new crawls start", f.Start, showSeconds)
	if e := f.Elsewhere; len(e) > 0 {
		p.row("    pace elsewhere", "least %.2f, p1 %.2f, p50 %.2f of what it was, of %d", e.Quantile(0), e.Quantile(0.01), e.Quantile(0.5), len(e))
	}
	p.row(fmt.Sprintf("    store, %v before", aftermath), "%v", f.Store[0])
	p.row(fmt.Sprintf("    store, %v after", aftermath), "%v", f.Store[1])
}

func (o Orphan) String() string {
	if o.Saved > never.Seconds()/2 {
		return fmt.Sprintf("%s with %s URLs: not before the run ended", o.Crawl, humanize.Comma(o.Discovered))
	}
	return fmt.Sprintf("%s with %s URLs: asked at %.2f s, answered at %.2f s, saved by %.2f s",
		o.Crawl, humanize.Comma(o.Discovered), o.Asked, o.Answered, o.Saved)
}

func (t Traffic) String() string {
	of := func(kind string) string {
		return fmt.Sprintf("%s %ss of %s", humanize.Comma(t.Requests[kind]), kind, humanize.Bytes(uint64(t.Bytes[kind])))
	}
	return fmt.Sprintf("%s, %s, %d other; %d in the busiest second; longest wait %s",
		of(record.StoreRead), of(record.StoreWrite), t.Requests[record.StoreOther]+t.Requests[record.StoreCollect], t.BusiestSecond, showSeconds(t.LongestWait))
}
