package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
)

func (s *story) forbidden(r web.Ref) bool { return r.Class() == web.Private && !s.Plan.IgnoreRobots }

// mustBeWhole reports whether the crawl claims to have finished its site.
func (s *story) mustBeWhole() bool {
	return s.Last().State == record.Finished && s.Reason != "max_pages"
}

// lose reports a loss, unless the crawl was told not to wait for its site. It must then still warn.
func (s *story) lose(format string, args ...any) {
	if !s.Plan.Impatient() {
		s.breach(NothingLost, format, args...)
	}
}

// checkComplete works out which URLs the saved pages imply, and holds the archive and counts against them.
func (s *story) checkComplete(saved *refSet) {
	implied, good := newRefSet(), newRefSet()
	for seed := range s.Plan.Seeds {
		implied.add(seed)
	}
	var growth []int64 // the URLs implied before each page
	var links []web.Ref
	for _, page := range s.final.Pages {
		growth = append(growth, implied.size)
		if s.site.NeverServed(page.Ref) {
			continue
		}
		if int(page.Status) != s.site.Status(page.Ref) {
			s.lose("settled for status %d from %s, which was a passing error", page.Status, s.site.URL(page.Ref))
			continue
		}
		good.add(page.Ref)
		links = s.site.Outlinks(links[:0], page.Ref)
		for _, link := range links {
			implied.add(link)
		}
	}
	s.implied, s.trail = implied.size, s.measureTrail(growth)
	for ref := range saved.all {
		if !implied.has(ref) {
			s.breach(NothingLost, "saved %s, to which no saved page links", s.site.URL(ref))
		}
	}
	s.checkDiscovered(implied, s.checkHostLimits(implied, saved))
	if s.mustBeWhole() && !s.Plan.LimitsHosts() {
		s.checkWhole(good)
	}
}

// A budget is a crawl's limits for each host, or for each domain, and what its archive has used of them.
type budget struct {
	of                      string
	owner                   func(host int) int
	maxPages, maxBytes      int
	pages, bytes, linkBytes map[int]int
}

func (s *story) spend(of string, owner func(host int) int, maxPages, maxBytes int) budget {
	b := budget{of, owner, cmp.Or(maxPages, math.MaxInt), cmp.Or(maxBytes, math.MaxInt), map[int]int{}, map[int]int{}, map[int]int{}}
	links := map[int]int{}
	for _, page := range s.final.Pages {
		n := owner(page.Ref.Host())
		if page.Ref.IsPage() {
			b.pages[n]++
		}
		// No such limit stops an embed or the target of a redirect, so only links count here.
		if page.Ref.IsPage() && !s.site.IsTarget(page.Ref) {
			isHeld := page.Ref.Class() == web.Redirect // It is saved after its target, and so after links that were asked for later.
			if links[n] >= b.maxPages || b.linkBytes[n] >= b.maxBytes && !isHeld {
				s.breach(Limits, "saved %s after %d links and %d bytes of its %s", s.site.URL(page.Ref), links[n], b.linkBytes[n], of)
			}
			links[n]++
			b.linkBytes[n] += int(page.Bytes)
		}
		b.bytes[n] += int(page.Bytes)
	}
	return b
}

func (b budget) isSpent(r web.Ref) bool {
	n := b.owner(r.Host())
	return b.pages[n] >= b.maxPages || b.bytes[n] >= b.maxBytes
}

// checkHostLimits checks that the limits of each host and domain hold, and that a crawl which has finished lacks
// only links at those that reached one. It returns how many such links there are.
func (s *story) checkHostLimits(implied, saved *refSet) (left int64) {
	if !s.Plan.LimitsHosts() {
		return 0
	}
	budgets := []budget{
		s.spend("host", func(host int) int { return host }, s.Plan.MaxPagesPerHost, s.Plan.MaxBytesPerHost),
		s.spend("domain", s.site.DomainOf, s.Plan.MaxPagesPerDomain, s.Plan.MaxBytesPerDomain),
	}
	var warnings []string
	for ref := range implied.all {
		if saved.has(ref) || s.forbidden(ref) || s.site.NeverServed(ref) {
			continue
		}
		spent := slices.IndexFunc(budgets, func(b budget) bool { return b.isSpent(ref) })
		if spent >= 0 && ref.IsPage() && !s.site.IsTarget(ref) {
			left++
			if code := budgets[spent].of + "_limit_reached"; !slices.Contains(warnings, code) {
				warnings = append(warnings, code)
			}
		} else if s.mustBeWhole() {
			s.breach(NothingLost, "finished without %s, which no limit excuses", s.site.URL(ref))
		}
	}
	if left > 0 && s.mustBeWhole() {
		s.wantWarning("a limit has left links out", warnings...)
	}
	return left
}

// measureTrail returns the longest time for which a page was shown as saved while its links
// were not shown as discovered. The seeds count as the links of no page.
func (s *story) measureTrail(growth []int64) (worst time.Duration) {
	oldest := 0 // the first status whose pages imply more than is known to be discovered
	for i, status := range s.Statuses {
		for oldest < i && len(growth) > 0 && growth[min(s.highs[oldest].Saved, int64(len(growth)-1))] <= s.highs[i].Discovered {
			oldest++
		}
		if status.State == record.Running {
			worst = max(worst, status.Received-s.Statuses[oldest].Received)
		}
	}
	return worst
}

// checkDiscovered allows for so many URLs that the crawl's limits have left out.
func (s *story) checkDiscovered(implied *refSet, left int64) {
	hopeless := left
	for ref := range implied.all {
		if s.forbidden(ref) || s.site.NeverServed(ref) {
			hopeless++
		}
	}
	counts := s.knownAt(s.final.Sent)
	exact := s.Last().State == record.Finished || s.Reason == "max_frontier" || s.auditor.Workload.Judge.Frontier
	if counts.Discovered > implied.size || exact && counts.Discovered != implied.size {
		s.breach(NothingLost, "discovered %d URLs, but its saved pages imply %d", counts.Discovered, implied.size)
	}
	if counts.Failed > hopeless {
		s.lose("gave up %d URLs, but only %d are forbidden or never served", counts.Failed, hopeless)
	}
	if pending := implied.size - counts.Saved - counts.Failed; s.Reason == "max_frontier" && pending <= int64(s.Plan.MaxFrontier) {
		s.breach(Limits, "was paused with %d URLs pending and max_frontier %d", pending, s.Plan.MaxFrontier)
	}
}

// checkWhole walks the site as it is when it is well, so that the pages behind a lost page
// count as lost too. What the crawl could not have had, its warnings must mention.
func (s *story) checkWhole(good *refSet) {
	const farBeyond = 100 // an endless site is not walked for ever
	var missing []web.Ref
	for queue := []web.Ref{web.Seed}; len(queue) > 0 && s.lost < farBeyond*(good.size+farBeyond); queue = queue[1:] {
		ref := queue[0]
		switch {
		case s.forbidden(ref):
		case s.site.NeverServed(ref):
			missing = append(missing, ref)
		default:
			s.served++
			if !good.has(ref) {
				s.lost++
				missing = append(missing, ref)
				s.lose("finished without %s", s.site.URL(ref))
			}
			queue = s.site.Children(queue, ref)
		}
	}
	if s.Skipped && len(missing) > 0 {
		s.breach(Retries, "was refused, although %s had failed", s.site.URL(missing[0]))
	} else if !s.Skipped {
		s.checkTries(missing)
		s.checkWarnings(missing)
	}
}

// checkTries wants three tries for a URL that fails while its host is well.
func (s *story) checkTries(missing []web.Ref) {
	tries := map[web.Ref]int{}
	for _, r := range s.requests {
		if r.Ref.Class() == web.Failing {
			tries[r.Ref]++
		}
	}
	for _, ref := range missing {
		if ref.Class() == web.Failing && s.lost == 0 && tries[ref] < 3 {
			s.breach(NothingLost, "gave up %s after %d tries", s.site.URL(ref), tries[ref])
		}
	}
}

// lossWarnings are the codes that tell of URLs that a crawl tried and did not get.
func lossWarnings() []string {
	return []string{"seed_failed", "url_failed", "host_given_up", "embeds_given_up"}
}

// renderWarnings are the codes that tell of pages whose scripts were not run to their end.
func renderWarnings() []string { return []string{"needs_browser", "not_rendered", "render_incomplete"} }

func (s *story) checkWarnings(missing []web.Ref) {
	// A 429 in place of a page is warned of as blocked. So is what robots.txt forbids, so those codes excuse nothing else.
	codes, seedCode := lossWarnings(), "seed_failed"
	for _, page := range s.final.Pages {
		switch {
		case page.Status != 429:
		case page.Ref == web.Seed:
			codes, seedCode = append(codes, "seed_blocked"), "seed_blocked"
		case !slices.Contains(codes, "url_blocked"):
			codes = append(codes, "url_blocked")
		}
	}
	if len(missing) > 0 {
		s.wantWarning("it lacks "+s.site.URL(missing[0]), codes...)
	}
	if slices.Contains(missing, web.Seed) {
		s.wantWarning("it lacks its seed", seedCode)
	}
	for _, w := range s.Warnings {
		if w.Count < 1 || w.Example == "" || w.Advice == "" {
			s.breach(Warnings, "has an incomplete warning: %+v", w)
		}
		if slices.Contains(lossWarnings(), w.Code) && len(missing) == 0 {
			s.breach(Warnings, "lacks nothing, but warns: %+v", w)
		}
		if slices.Contains(renderWarnings(), w.Code) && s.auditor.Workload.Cluster.Renderers > 0 {
			s.breach(Warnings, "has harmless scripts and renderers to run them, but warns: %+v", w)
		}
	}
}

func (s *story) wantWarning(why string, codes ...string) {
	if !slices.ContainsFunc(s.Warnings, func(w record.Warning) bool { return slices.Contains(codes, w.Code) }) {
		s.breach(Warnings, "has no warning among %v, although %s", codes, why)
	}
}
