package audit

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/web"
)

// promisedShare is the least that a crawl may get of its share, or of its part of a host's turns.
const promisedShare = 0.9

// fullAbove is the part of a run beyond which a host's queue is the workload's doing.
const fullAbove = 0.7

// Unfinished counts the crawls that had to end, and were still going when the run did.
type Unfinished struct {
	Crawls int `json:"crawls"`
	// AtFullHosts are those of them that are judged by their turns.
	AtFullHosts int `json:"at_full_hosts"`
	// Fullest is the largest part of the run for which politeness alone keeps a shared host busy.
	Fullest float64 `json:"fullest"`
}

func (s *story) unfinished() bool { return s.CutOff && s.Plan.MustEnd() }

// checkUnfinished wants every crawl to end that can. At a host that is full, it only wants each to have had its turns.
func (a *auditor) checkUnfinished(r *Report) {
	for _, crawls := range a.sites {
		busy := a.busyByPoliteness(crawls)
		r.Unfinished.Fullest = max(r.Unfinished.Fullest, busy)
		for _, s := range crawls {
			if !s.unfinished() {
				continue
			}
			if r.Unfinished.Crawls++; busy > fullAbove && (len(s.requests) > 0 || s.dues.turns.due > 0) {
				r.Unfinished.AtFullHosts++
				s.checkTurns(crawls)
			} else {
				s.breach(Finishes, "had not finished when the run ended: %+v", s.Last().Progress)
			}
		}
	}
}

// busyByPoliteness is the part of the run that a site of one host would need to serve those of its
// crawls that must end, if they all had the boldest one's politeness, and turns passed at no cost.
func (a *auditor) busyByPoliteness(crawls []*story) float64 {
	if len(crawls) < 2 || crawls[0].site.Hosts > 1 {
		return 0
	}
	bold := crawls[0].Plan.Terms
	for _, s := range crawls {
		bold = bold.Boldest(s.Plan.Terms)
	}
	var needed time.Duration
	for _, s := range crawls {
		if s.hasIdeal() && s.modelled() {
			for _, ref := range s.ownURLs() {
				took := s.site.LatencyOf(ref.Class(), 0)
				needed += took + s.rest(restAfter(bold, took))
			}
		}
	}
	return float64(needed) / float64(bold.Connections) / float64(a.Workload.Duration)
}

// ownURLs are those that a crawl which must end asks of its site.
func (s *story) ownURLs() []web.Ref {
	urls := []web.Ref{web.Seed}
	for i := 0; i < len(urls) && (s.Plan.MaxPages == 0 || len(urls) < s.Plan.MaxPages); i++ {
		for _, child := range s.site.Children(nil, urls[i]) {
			if !child.ThirdParty() && !s.forbidden(child) && !s.site.NeverServed(child) {
				urls = append(urls, child)
			}
		}
	}
	if s.Plan.MaxPages > 0 {
		urls = urls[:min(len(urls), s.Plan.MaxPages)]
	}
	if !s.Plan.IgnoreRobots {
		urls = append(urls, web.NewRef(web.Robots, 0, 0))
	}
	return urls
}

// checkTurns allows for the one turn that the crawl may have been about to get. A part of no turns is no excuse, so the host must still be served.
func (s *story) checkTurns(crawls []*story) {
	end := s.auditor.End - aftermath - s.rest(s.Plan.Delay)
	served := slices.ContainsFunc(crawls, func(s *story) bool { return len(s.requests) > 0 && s.requests[len(s.requests)-1].End > end })
	turn := float64(s.site.Latency(0)+s.dues.roundTrip) / float64(tick)
	if got, due := s.dues.turns.got/turn, s.dues.turns.due/turn; !served {
		s.breach(Finishes, "had not finished when the run ended, and its host stood idle: %+v", s.Last().Progress)
	} else if got+1 < promisedShare*due {
		s.breach(Finishes, "had not finished when the run ended, and had %.0f turns at its full host, of %.1f", got, due)
	}
}

func (u Unfinished) print(p *printer) {
	if u.Crawls > 0 || u.Fullest > fullAbove {
		p.row("unfinished", "%d crawls, and %d more at full hosts, which are judged by their turns (the old figure: %d); the fullest host needs %.0f%% of the run",
			u.Crawls-u.AtFullHosts, u.AtFullHosts, u.Crawls, 100*u.Fullest)
	}
}
