package partition

import (
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire"
)

// This file tells the gate what it needs to find out how many connections a host or an address bears.

// maxEmbedders bounds Partition.embedders. Forgetting some only loses evidence.
const maxEmbedders = 256

// tellGate passes on what a visit has seen of its host.
func (p *Partition) tellGate(now time.Time, host string, end *wire.VisitEnd) {
	if end.Address != "" {
		p.table.Located(now, host, end.Address)
	}
	status := end.Failure.GetStatus()
	overloaded := status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
	if end.FirstByteNs > 0 || overloaded {
		p.table.Answered(now, host, time.Duration(end.FirstByteNs), overloaded)
	}
}

// noteEmbed reports a URL that was fetched, that waits, or that robots.txt forbids, if it is an embed.
//
// An embed may have been found in another embed, as a font is in a third party's stylesheet. It
// still counts for the page, so the partition remembers whose page last embedded each host.
func (p *Partition) noteEmbed(now time.Time, h *host, e crawl.Entry, fetched bool) {
	if !e.IsEmbed() {
		return
	}
	page := weburl.Host(e.Via)
	via := crawl.Entry{Path: e.Path[:len(e.Path)-1]}
	if via.IsEmbed() {
		page = p.embedders[page]
	}
	if page != h.name {
		p.table.Embedded(now, h.name, page, fetched)
	}
	if p.embedders == nil || len(p.embedders) == maxEmbedders {
		p.embedders = map[string]string{}
	}
	if p.embedders[h.name] != page {
		p.embedders[strings.Clone(h.name)] = strings.Clone(page)
	}
}

// announceEmbed reports the first embed that waits at a third party. When many sites' do, one robots.txt
// serves them all, and a host that nobody has asked yet need not first give each crawl a turn for that.
func (p *Partition) announceEmbed(now time.Time, h *host) {
	if h.announced || !h.thirdParty || h.ready == 0 {
		return
	}
	h.announced = true
	if e, ok := p.frontier.Peek(h.name); ok {
		p.noteEmbed(now, h, e, false)
	}
}

// othersRobots takes into the cache the rules that another crawl has fetched, if the gate shares them.
func (p *Partition) othersRobots(now time.Time, host, origin string) *robotstxt.Entry {
	rules := p.table.OthersRobots(now, host, origin)
	if rules == nil {
		return nil
	}
	e := robotstxt.Decode(rules)
	if e != nil {
		p.robots.Put(e)
	}
	return e
}

// speaksForOthers reports whether other crawls would have had the same outcome of a lookup. A tenant can
// provoke a refusal with its own headers or user agent, or with cookies that it has had the site set.
func (p *Partition) speaksForOthers(l *lookup, status int32) bool {
	badRequest := status == http.StatusBadRequest || status == http.StatusRequestHeaderFieldsTooLarge
	return l.page.IsEmbed() && len(p.spec.Headers) == 0 && p.spec.UserAgent == "" && !l.cookies && !badRequest
}

// shareFailure passes a failed lookup at a third party on to the crawls that wait there, unless
// the cause may be this crawl's own time limit or this worker's network.
func (p *Partition) shareFailure(now time.Time, l *lookup, f *wire.Failure) {
	limit := p.spec.Limits.FetchTimeout()
	if p.speaksForOthers(l, f.Status) && (limit == 0 || limit >= trouble.StrangerPatience) && !p.webDown() {
		p.table.RobotsFailed(now, l.host.name, &wire.RobotsFailure{Origin: l.origin, Failure: f})
	}
}

// applyOthersFailures counts other crawls' failed lookups as this crawl's probes, at third
// parties that have never answered it.
func (p *Partition) applyOthersFailures(now time.Time) {
	for name, other := range p.table.OthersFailures() {
		h := p.queue.hosts[name]
		if h == nil || !h.takesOthersProbes() || p.history.hasAnswered(other.Origin) {
			continue
		}
		file := crawl.Entry{URL: other.Origin + robotsPath, Path: string(crawl.HopEmbed)}
		h.trouble.HostFailed(now, p.describeFailure(file, other.Failure, false))
		p.remember(now, h)
		p.hostChanged(now, h)
		p.cancelLookups(now, h)
	}
}

// takesOthersProbes is false while a request of the crawl's own will show how the host is.
func (h *host) takesOthersProbes() bool {
	asking := h.trouble.Probing() || h.blocked && len(h.lookups) == 0
	return h.thirdParty && !asking && h.trouble.GivenUp() == ""
}
