package audit

// This file says why one crawl was slow: where the sites' log shows the time to have gone, and what the cluster said meanwhile.

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
)

// A Straggler is a crawl, and the time in which it was slow.
type Straggler struct {
	Crawl  string `json:"crawl"`
	ID     string `json:"id"`
	Figure string `json:"figure"` // its share, stretch or start
	Weight int    `json:"weight"`

	Group    string `json:"group"`
	Place    string `json:"place"`   // whom it shares its host or address with
	Fault    string `json:"fault"`   // whether it met one
	LostIn   string `json:"lost_in"` // by the sites' log
	Said     string `json:"said"`    // the limit that its status named most often in that time
	Worker   string `json:"worker"`  // that was last seen to hold it
	Address  string `json:"address"`
	Narrowed string `json:"narrowed"` // why the leader says that it narrowed that address then
	Server   string `json:"server"`   // of the lab's, that has its site

	Lost     float64 `json:"lost"`     // seconds, in LostIn
	Requests int     `json:"requests"` // to its own site
	WorstAt  float64 `json:"worst_at"` // when the longest piece of that loss began
	WorstFor float64 `json:"worst_for"`
	Stalled  float64 `json:"stalled"` // seconds for which its site's server stood still
	Demand   float32 `json:"demand"`  // in its last status of that time
	Share    float32 `json:"share"`
}

// A period is from one time until another.
type period struct{ from, until time.Duration }

func (p period) length() time.Duration { return p.until - p.from }

// losses are periods, by what the crawl lost them in.
type losses map[string][]period

func (l losses) add(what string, from, until time.Duration) {
	if until > from {
		l[what] = append(l[what], period{from, until})
	}
}

func (l losses) largest() (what string, total time.Duration) {
	for name, periods := range l {
		var sum time.Duration
		for _, p := range periods {
			sum += p.length()
		}
		if sum > total || sum == total && name < what {
			what, total = name, sum
		}
	}
	return what, total
}

// lostStarting divides the wait for the first request.
func (s *story) lostStarting(l losses) {
	first := s.auditor.End
	if len(s.requests) > 0 {
		first = s.requests[0].Start
	}
	answered := min(s.Submit.Received, first)
	l.add("the POST", s.Submit.Sent, answered)
	if lookup := s.auditor.Log.Lookups[s.site.Domain()]; s.lookup() > 0 {
		l.add("the wait for its first lookup", answered, lookup.Asked)
		l.add("the wait after its lookup", lookup.Given, first)
	} else {
		l.add("the wait for its first request", answered, first)
	}
}

// lostResting finds the times in which the crawl's site had no request open, although a rest was over. It returns the number of requests.
func (s *story) lostResting(l losses, p period) (requests int) {
	const stop = 2 * time.Second
	var (
		due      = p.from
		troubled bool
	)
	idle := func(until time.Duration) {
		switch {
		case troubled:
			l.add("its site's trouble", due, until)
		case until-due >= stop:
			l.add("stops of over 2 s", due, until)
		default:
			l.add("late turns", due, until)
		}
	}
	for _, r := range s.requests {
		if r.Ref.ThirdParty() || r.Start >= p.until {
			continue
		}
		if r.Start >= p.from {
			requests++
			idle(r.Start)
		}
		due, troubled = max(due, r.End+s.dues.roundTrip+s.rest(restAfter(s.termsAt(r.End), r.End-r.Start))), r.Troubled
	}
	idle(p.until)
	return requests
}

// lostOfShare puts the loss down to narrowness if the crawl was hardly idle, as one of many hosts seldom is.
func (s *story) lostOfShare(l losses, p period) (requests int) {
	requests = s.lostResting(l, p)
	lost := time.Duration((1 - s.dues.worst.fraction) * float64(p.length()))
	if _, idle := l.largest(); idle < lost/3 {
		l.add("too few requests at once", p.from, p.from+lost)
	}
	return requests
}

// lostInLife divides all the time that a crawl took beyond its site's and its rests.
func (s *story) lostInLife(l losses, end time.Duration) (requests int) {
	if s.lostStarting(l); len(s.requests) == 0 {
		return 0
	}
	first := s.requests[0].Start
	l.add("its lookup", first-s.lookup(), first)
	own, last := first, s.requests[0]
	for _, r := range s.requests {
		if r.End > last.End {
			last = r
		}
		if !r.Ref.ThirdParty() {
			own = max(own, r.End)
			l.add("its site's slow answers", r.Start+s.site.LatencyOf(r.Ref.Class(), r.Start-s.usage.siteBorn), r.End)
		}
	}
	if s.unfinished() {
		return s.lostResting(l, period{first, end})
	}
	if last.Ref.ThirdParty() {
		l.add("the third party "+s.site.SiteOf(last.Ref).Name, own, min(last.End, end))
	}
	l.add("ending", last.End, end)
	return s.lostResting(l, period{first, own})
}

// describe gives the traits that any crawl has in a period.
func (s *story) describe(p period) Straggler {
	d := Straggler{Crawl: s.Plan.Name, ID: s.ID, Weight: s.Plan.Weight, Group: s.Plan.Group, Place: "own host", Fault: "no fault", Server: s.servedBy()}
	if s.usage.shared {
		d.Place = "shared host"
	} else if s.address != nil && s.address.crowdedAt(p.from) {
		d.Place = "crowded address"
	}
	if s.address != nil {
		d.Address, d.Narrowed = fmt.Sprint(s.address.number), s.address.narrowedIn(p)
	}
	if !s.auditor.calm(p.from, p.until) {
		d.Fault = "beside a fault"
	}
	for _, f := range s.auditor.Faults {
		if _, hit := s.hitBy(f); hit && f.At < p.until && p.from < max(f.At, f.Until)+aftermath {
			d.Fault = "hit by a fault"
		}
	}
	d.Worker = s.holderAt(p.from)
	return d
}

// explain adds the largest of the losses to the crawl's traits.
func (s *story) explain(p period, l losses) Straggler {
	d := s.describe(p)
	what, total := l.largest()
	d.LostIn, d.Lost, d.Said = cmp.Or(what, "nothing"), total.Seconds(), "not asked"
	periods := l[what]
	if len(periods) == 0 {
		return d
	}
	worst := slices.MaxFunc(periods, func(a, b period) int { return cmp.Compare(a.length(), b.length()) })
	d.WorstAt, d.WorstFor, d.Worker = worst.from.Seconds(), worst.length().Seconds(), s.holderAt(worst.from)
	statuses := s.statusesIn(periods...)
	if len(statuses) == 0 {
		statuses = s.statusesIn(p)
	}
	limits := map[string]int{}
	for _, status := range statuses {
		limits[said(status)]++
		d.Demand, d.Share = status.Standing.Demand, status.Standing.Share
	}
	if len(limits) > 0 {
		d.Said = commonestFirst(limits)[0].Name
	}
	for _, stall := range s.auditor.Log.Stalls {
		if stall.Server == d.Server {
			d.Stalled += max(0, min(stall.Until, p.until)-max(stall.From, p.from)).Seconds()
		}
	}
	return d
}

// statusesIn leaves out the answer to the submission, which has no standing yet.
func (s *story) statusesIn(periods ...period) (found []record.Status) {
	for _, p := range periods {
		i := sort.Search(len(s.Statuses), func(i int) bool { return s.Statuses[i].Received >= p.from })
		for i = max(i, 1); i < len(s.Statuses) && s.Statuses[i].Received < p.until; i++ {
			found = append(found, s.Statuses[i])
		}
	}
	return found
}

func said(status record.Status) string {
	if status.State != record.Running {
		return status.State
	}
	return cmp.Or(status.Standing.Limit, "no limit")
}

// holderAt is the last worker that was seen to hold the crawl, or its root, before t, or else the first after.
func (s *story) holderAt(t time.Duration) (worker string) {
	for _, h := range s.Holders {
		if h.Received > t && worker != "" {
			break
		}
		if h.Partition == s.Holders[0].Partition {
			worker = cmp.Or(h.Worker, worker)
		}
	}
	return worker
}

func (s *story) servedBy() string {
	i := slices.IndexFunc(s.requests, func(r web.Request) bool { return !r.Ref.ThirdParty() })
	if servers := s.auditor.Log.ServedBy; i >= 0 && len(servers) > 0 {
		return servers[s.requests[i].Site]
	}
	return ""
}

// machine is the worker's name without its last part, as lab/fleet.sh names them.
func (d Straggler) machine() string { return d.Worker[:max(0, strings.LastIndex(d.Worker, "-"))] }

func (d Straggler) String() string {
	text := fmt.Sprintf("%s (%s) %s: lost %.1f s, with %d requests; the longest %.1f s from %.0f s; weight %d, demand %.2f, share %.2f",
		d.Crawl, d.ID, d.Figure, d.Lost, d.Requests, d.WorstFor, d.WorstAt, d.Weight, d.Demand, d.Share)
	if d.Worker != "" {
		text += "; on " + d.Worker
	}
	if d.Address != "" {
		text += "; address " + d.Address
	}
	if d.Narrowed != "" {
		text += "; narrowed as " + d.Narrowed
	}
	if d.Stalled > 0 {
		text += fmt.Sprintf("; its server stalled for %.1f s", d.Stalled)
	}
	return text
}
