package partition

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxExampleBytes bounds a warning's example, since every commit rewrites it in the ledger.
const maxExampleBytes = 512

// warn adds n to a warning's count, and keeps its first example. Call it in the step
// that settles the URLs concerned, so that the two are committed together or not at all.
func (p *tally) warn(code crawl.WarningCode, n int64, exampleURL string) *wire.Warning {
	i := slices.IndexFunc(p.counts.Warnings, func(w *wire.Warning) bool { return w.Code == string(code) })
	if i < 0 {
		i = len(p.counts.Warnings)
		p.counts.Warnings = append(p.counts.Warnings, &wire.Warning{Code: string(code), Example: example(exampleURL)})
	}
	p.counts.Warnings[i].Count += n
	return p.counts.Warnings[i]
}

func example(url string) string { return url[:min(len(url), maxExampleBytes)] } // normalised URLs are ASCII

func cloneEach[M proto.Message](messages []M) []M {
	var clones []M
	for _, m := range messages {
		clones = append(clones, proto.CloneOf(m))
	}
	return clones
}

// countOutside counts a page's links to hosts out of scope. The list has a fixed length, so a new host takes
// the place of the rarest. This is Metwally's Space-Saving, by which hosts with a large part of the links stay.
func countOutside(hosts []*wire.OutsideHost, origins []string) []*wire.OutsideHost {
	atMost := func(h *wire.OutsideHost) int64 { return h.Pages + h.Excess }
	for _, origin := range origins {
		name := weburl.Host(origin)
		switch i := slices.IndexFunc(hosts, func(h *wire.OutsideHost) bool { return weburl.Host(h.Origin) == name }); {
		case i >= 0:
			hosts[i].Pages++
		case len(hosts) < crawl.MaxOutsideHosts:
			hosts = append(hosts, &wire.OutsideHost{Origin: origin, Pages: 1})
		default:
			rarest := slices.MinFunc(hosts, func(a, b *wire.OutsideHost) int { return cmp.Compare(atMost(a), atMost(b)) })
			rarest.Origin, rarest.Pages, rarest.Excess = origin, 1, atMost(rarest)
		}
	}
	return hosts
}

// warnOfResponse notes what a saved response leaves missing. The URL redirects if
// the crawl goes on to its target.
func (p *tally) warnOfResponse(e crawl.Entry, result *wire.Result, redirects bool) {
	p.warnOfStatus(e, int(result.Status), redirects)
	if crawl.MayHaveExpired(e.URL, int(result.Status)) && !p.spec.Retry.WasSeed(e) {
		p.warn(crawl.WarnExpired, 1, e.URL)
	}
	if result.Truncated {
		p.warn(crawl.WarnTruncated, 1, e.URL)
	}
	for _, code := range result.Warnings {
		p.warn(crawl.WarningCode(code), 1, e.URL)
	}
	p.warnOfUnfollowed(e, result)
	p.warnOfSchemes(e, result.Skips[string(crawl.SkipScheme)])
	if p.jars.lacksHeaders(e, result.Status) {
		p.warn(crawl.WarnHeadersNotSent, 1, e.URL)
	}
	if n := result.Skips[string(crawl.SkipAction)] + result.Skips[string(crawl.SkipSwitch)]; n > 0 {
		p.warn(crawl.WarnActionSkipped, n, e.URL)
	}
	for why, n := range result.Skips {
		if crawl.Skip(why).IsTrap() {
			p.warn(crawl.WarnTrapSuspected, n, e.URL)
		} else if crawl.Skip(why) == crawl.SkipPageLinks {
			p.warn(crawl.WarnSearchCutShort, 1, e.URL)
		}
	}
}

func (p *tally) warnOfStatus(e crawl.Entry, status int, redirects bool) {
	switch {
	case status/100 == 2:
		p.counts.NoSeedSaved = p.counts.NoSeedSaved && !e.IsSeed()
	case crawl.IsRefusal(status), status == http.StatusTooManyRequests:
		p.warnBlocked(e)
	case crawl.IsWorthARetry(status), p.spec.Retry.WasSeed(e) && !redirects:
		p.warnFailed(e)
	}
}

// warnOfUnfollowed notes a page at which the crawl stops, although its user wanted links followed.
func (p *tally) warnOfUnfollowed(e crawl.Entry, result *wire.Result) {
	isSeed := p.spec.Retry.WasSeed(e)
	if !p.spec.Scope.FollowsLinksOf(e) {
		return
	}
	switch withheld := result.Skips[string(crawl.SkipNofollow)] > 0; {
	case withheld && isSeed:
		p.warn(crawl.WarnSeedNofollow, 1, e.URL)
	case withheld && (!e.IsEmbed() || !p.budget.isThirdParty(weburl.Host(e.URL))):
		p.warn(crawl.WarnNofollow, 1, e.URL)
	}
}

// warnOfSchemes notes so many links of a page by ftp and the like, unless the user wants no links followed from that page.
func (p *tally) warnOfSchemes(page crawl.Entry, links int64) {
	if links > 0 && p.spec.Scope.FollowsLinksOf(page) {
		p.warn(crawl.WarnScheme, links, page.URL)
	}
}

// warnOfFailure notes a URL that was given up without a response.
func (p *tally) warnOfFailure(e crawl.Entry, why crawl.Skip, detail string) {
	if strings.Contains(detail, crawl.InvalidCertificate) {
		p.warn(crawl.WarnCertificate, 1, e.URL)
	} else if strings.Contains(detail, crawl.TunnelRefused) {
		p.warn(crawl.WarnTunnelRefused, 1, e.URL)
	} else if strings.Contains(detail, crawl.ProxyOrSite) {
		p.warn(crawl.WarnProxyOrSite, 1, e.URL)
	}
	switch {
	case why == crawl.FailExcluded: // the user asked for it
	case why == crawl.FailRobots && detail == "": // a rule forbids it; a detail says why robots.txt could not be read
		p.warnBlocked(e)
	case why == crawl.FailEmbedWait:
		p.warn(crawl.WarnEmbedsGivenUp, 1, e.URL)
	case why == crawl.FailHost:
		p.warn(crawl.WarnHostGivenUp, 1, e.URL)
		if p.spec.Retry.WasSeed(e) {
			p.warnFailed(e)
		}
	case why == crawl.FailRefused:
		p.warn(crawl.WarnAddressRefused, 1, e.URL)
		fallthrough
	default:
		p.warnFailed(e)
	}
}

func (p *tally) warnBlocked(e crawl.Entry) {
	if p.spec.Retry.WasSeed(e) {
		p.warn(crawl.WarnSeedBlocked, 1, e.URL)
	} else {
		p.warn(crawl.WarnURLBlocked, 1, e.URL)
	}
}

func (p *tally) warnFailed(e crawl.Entry) {
	if p.spec.Retry.WasSeed(e) {
		p.warn(crawl.WarnSeedFailed, 1, e.URL)
	} else {
		p.warn(crawl.WarnURLFailed, 1, e.URL)
	}
}
