package partition

// This file lets one crawl's request for the robots.txt of a third party stand for those of
// all, since thousands may embed the same few hosts. That must never change what a crawl finds.

import (
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// othersRobots takes into the cache the rules that another crawl has fetched, if the gate shares
// them. They name no sitemaps, so they serve only embeds.
func (p *permits) othersRobots(now time.Time, t *task) *robotstxt.Entry {
	if !t.item.IsEmbed() || !p.goesByOthers(t.host) {
		return nil
	}
	rules := p.table.OthersRobots(now, t.host.name, weburl.Origin(t.item.URL))
	if rules == nil {
		return nil
	}
	e := robotstxt.Decode(rules)
	if e != nil {
		p.robots.Put(e)
	}
	return e
}

// asksPlainly reports whether the crawl's requests for robots.txt are like those of any other, cookies apart.
func (p *permits) asksPlainly() bool { return !p.spec.HasSecrets() && p.spec.UserAgent == "" }

// goesByOthers reports whether the crawl's own lookup at a host would have the same outcome as
// another's. A retry is made because the outcome may have changed.
func (p *permits) goesByOthers(h *host) bool {
	if p.spec.Politeness.Robots != crawl.RobotsObey || p.spec.IsRetry() {
		return false
	}
	return p.asksPlainly() && len(p.cookies.For(cookies.Robot, h.name)) == 0
}

// speaksForOthers reports whether other crawls would have had the same outcome of a lookup. A tenant can
// provoke a refusal with its own headers or user agent, or with cookies that it has had the site set.
func (p *permits) speaksForOthers(l *lookup, status int32) bool {
	badRequest := status == http.StatusBadRequest || status == http.StatusRequestHeaderFieldsTooLarge
	return l.page.IsEmbed() && p.asksPlainly() && !l.cookies && !badRequest
}

// shareFailure passes a failed lookup at a third party on to the crawls that wait there, unless
// the cause may be this crawl's own time limit or this worker's network.
func (p *permits) shareFailure(now time.Time, l *lookup, f *wire.Failure) {
	limit := p.allowance.FetchTimeout()
	if p.speaksForOthers(l, f.Status) && (limit == 0 || limit >= trouble.StrangerPatience) && !p.budget.webDown() {
		p.table.RobotsFailed(now, l.host.name, &wire.RobotsFailure{Origin: l.origin, Failure: f})
	}
}

// applyOthersFailures counts other crawls' failed lookups as this crawl's probes, at third
// parties that have never answered it.
func (p *permits) applyOthersFailures(now time.Time) {
	for name, other := range p.table.OthersFailures() {
		h := p.queue.hosts[name]
		if h == nil || h.sought != other.Origin { // The host may be well at our scheme and port.
			continue
		}
		if !h.takesOthersProbes() || !p.goesByOthers(h) || p.history.hasAnswered(other.Origin) {
			continue
		}
		file := crawl.Entry{URL: other.Origin + robotsPath, Path: string(crawl.HopEmbed)}
		h.trouble.HostFailed(now, p.triage.describeFailure(file, other.Failure, false))
		p.triage.remember(now, h)
		p.hosts.hostChanged(now, h)
		p.cancelLookups(now, h)
	}
}

// takesOthersProbes is false while a request of the crawl's own will show how the host is.
func (h *host) takesOthersProbes() bool {
	asking := h.trouble.Probing() || h.blocked && len(h.lookups) == 0
	return h.thirdParty && !asking && h.trouble.GivenUp() == ""
}
