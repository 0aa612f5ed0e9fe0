package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// A host that is down may get so many requests from a crawl in any such window.
const (
	mostProbes  = 30
	probeWindow = 5 * time.Minute
)

// Trouble is how the crawls of one group fared, in a run with trouble on the web.
type Trouble struct {
	Archived Sample `json:"archived"` // the part of each site
	// Probes is the most requests in five minutes that a crawl made to one host that was down.
	Probes int `json:"probes"`
	// Refused is the part of a crawl's requests that were over a site's limit.
	Refused Sample `json:"refused"`
	// Resume is the time from the end of an outage to the next answer, and Outage its length.
	Resume Sample `json:"resume"`
	Outage Sample `json:"outage"`
	// Delay is how much longer than its ideal a crawl took.
	Delay Sample `json:"delay"`
}

// An outage is a time for which a crawl could not reach its site.
type outage struct{ from, until time.Duration }

// checkOutages finds the crawl's outages, and whether it left hosts in peace that were down.
func (s *story) checkOutages() {
	a := s.auditor
	if site := slices.Index(a.Log.Sites, s.site.Domain()); s.site.Trouble != web.Well && !s.site.Dead() && site >= 0 {
		from, until := s.site.Outage()
		s.outages = append(s.outages, outage{a.Log.Born[site] + from, a.Log.Born[site] + until})
	}
	for _, f := range a.Faults {
		everyWorker := (f.Do == workload.Cut || f.Do == workload.Drop) && len(f.Nodes) == a.Workload.Cluster.Workers && !storeIsAway(f)
		if f.Until > 0 && (everyWorker || slices.Contains(f.Nodes, workload.TheResolver)) {
			s.outages = append(s.outages, outage{f.At, f.Until})
		}
	}
	if probes := s.probes(); probes > mostProbes {
		s.breach(Politeness, "made %d requests in %v to a host that was down", probes, probeWindow)
	}
}

func (s *story) probes() (most int) {
	recent := map[int][]time.Duration{} // by host
	for _, r := range s.requests {
		if !r.Troubled || r.Status == 429 || r.Ref.Class() == web.Failing {
			continue
		}
		starts := append(recent[r.Ref.Host()], r.Start)
		for starts[0] < r.Start-probeWindow {
			starts = starts[1:]
		}
		recent[r.Ref.Host()], most = starts, max(most, len(starts))
	}
	return most
}

func (s *story) addTrouble(r *Report) {
	var refused float64
	for _, request := range s.requests {
		if request.Troubled && request.Status == 429 {
			refused++
		}
	}
	site := s.site
	if len(s.outages) == 0 && site.Trouble == web.Well && !site.Registry.Has(web.Dead|web.Erring) && site.Failing+site.DeadHosts+site.Embeds+site.LimitPerSecond+site.KBPerSecond == 0 &&
		!s.auditor.Workload.Cuts(record.Worker) {
		return
	}
	if r.Trouble[s.Plan.Group] == nil {
		r.Trouble[s.Plan.Group] = new(Trouble)
	}
	t := r.Trouble[s.Plan.Group]
	t.Probes = max(t.Probes, s.probes())
	if s.served > 0 {
		t.Archived = append(t.Archived, 1-float64(s.lost)/float64(s.served))
	}
	if refused > 0 {
		t.Refused = append(t.Refused, refused/float64(len(s.requests)))
	}
	if s.hasIdeal() && s.lost == 0 {
		t.Delay.add(s.took() - s.ideal())
	}
	for _, o := range s.outages {
		next := slices.IndexFunc(s.requests, func(r web.Request) bool { return r.Start >= o.until && !r.Troubled && !r.Ref.ThirdParty() })
		if next >= 0 && s.Submit.Sent < o.until {
			t.Resume.add(s.requests[next].Start - o.until)
			t.Outage.add(o.until - o.from)
		}
	}
}

func (r *Report) printTrouble(p *printer) {
	for _, group := range slices.Sorted(maps.Keys(r.Trouble)) {
		t := r.Trouble[group]
		var facts []string
		say := func(s Sample, format string, args ...any) {
			if len(s) > 0 {
				facts = append(facts, fmt.Sprintf(format, args...))
			}
		}
		say(t.Archived, "archived %s to %s", showPart(t.Archived.Quantile(0)), showPart(t.Archived.Quantile(1)))
		if t.Probes > 0 {
			facts = append(facts, fmt.Sprintf("%d requests in five minutes while down", t.Probes))
		}
		say(t.Refused, "up to %s refused", showPart(t.Refused.Quantile(1)))
		say(t.Resume, "resumed within %.1f s of outages of up to %.0f s", t.Resume.Quantile(1), t.Outage.Quantile(1))
		say(t.Delay, "up to %.1f s late", t.Delay.Quantile(1))
		if facts != nil {
			p.row("  "+group, "%s", strings.Join(facts, "; "))
		}
	}
}

func storeIsAway(f record.Fault) bool { return slices.Contains(f.Nodes, workload.TheStore) }

// blindFrom returns when all coordinators were stopped, if they restarted during an outage of the store, and else
// the outage's end. Between the two nothing can tell them whether their disks are old, so they must not answer.
func (a *auditor) blindFrom(outage record.Fault) time.Duration {
	from := outage.Until
	for _, f := range a.Faults {
		coordinators, stopped := 0, 0
		for _, p := range a.Usage.Processes {
			if p.Role == record.Coordinator {
				coordinators++
				if slices.Contains(f.Nodes, p.Name) {
					stopped++
				}
			}
		}
		if (f.Do == workload.Kill || f.Do == workload.Term) && stopped > 0 && stopped == coordinators && f.Until > outage.At {
			from = min(from, f.At)
		}
	}
	return from
}

// checkWhileStoreIsAway wants crawls to start and stop, and status calls to be answered, without the store.
func (s *story) checkWhileStoreIsAway() {
	for _, f := range s.auditor.Faults {
		if !storeIsAway(f) {
			continue
		}
		// What was asked just before the store came back proves nothing.
		asked := func(t time.Duration) bool { return f.At < t && t < f.Until-aftermath }
		blind := s.auditor.blindFrom(f)
		slow := func(from, to time.Duration) bool {
			return to-from-max(0, min(to, f.Until)-max(from, blind)) > aftermath
		}
		late := func(from, to time.Duration) bool { return to > f.Until && slow(from, to) }
		needsStore := s.Plan.SeedList || s.Plan.How == workload.Retry
		unreachable := s.site.Trouble >= web.DropsPackets && s.site.TroubleAfterS == 0 // so its site cannot see it start
		if asked(s.Submit.Sent) && !needsStore && !unreachable && !s.Skipped && (s.ID == "" || len(s.requests) == 0 || late(s.Submit.Sent, max(s.Submit.Received, s.requests[0].Start))) {
			s.breach(Answers, "was submitted at %s, and did not start while the store was away", at(s.Submit.Sent))
		}
		for _, action := range s.Actions {
			if asked(action.Sent) && late(action.Sent, action.Received) {
				s.breach(Answers, "could not %s at %s, while the store was away", action.Do, at(action.Sent))
			}
		}
		for i, status := range s.Statuses[:max(0, len(s.Statuses)-1)] {
			if asked(status.Received) && !status.Ended() && slow(status.Received, s.Statuses[i+1].Received) {
				s.breach(Answers, "had no status for %v from %s, while the store was away", aftermath, at(status.Received))
			}
		}
	}
}
