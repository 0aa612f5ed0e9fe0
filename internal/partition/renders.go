package partition

// This file joins the partition to its rendering.Queue.

import (
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/adservers"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// findsWait is how much of embed_wait_s is left, at least, for what a render has found. Its page may
// have spent all of it on one slow host, and the other hosts would then be given up unasked.
const findsWait = 10 * time.Second

// Rendered takes the reply to a job, which is nil if the call failed. See rendering.Queue.Rendered for its result.
func (p *Partition) Rendered(now time.Time, job *wire.RenderJob, reply *wire.RenderReply) (dropped <-chan bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.departure.closed {
		p.counts.BrowserUs += reply.GetBrowserUs()
		p.results.noteNeeds(reply.GetNeeds())
		p.results.backlog.notes.skip(reply.GetSkipped())
		if n := reply.GetSkips()[string(crawl.SkipInCollection)]; n > 0 && reply.Missing == 0 { // A load's last reply has them all.
			p.counts.Skips[string(crawl.SkipInCollection)] += n
		}
		if p.jars.keepConsent(now, reply.GetPage().GetSeed(), reply.GetConsent()); len(p.news) > 0 {
			p.commitLog.changes.results++
		}
		if page := reply.GetPage(); page != nil {
			p.jars.keepScriptsCookies(now, rendering.Document(page), reply.SeedCookies)
			p.results.signing.noteLinks(now, rendering.Document(page), reply.Links, true)
		}
		dropped = p.intake.renders.Rendered(now, job, reply)
		p.cfg.Wake()
	}
	return dropped
}

// renderedCrawl implements rendering.Crawl.
type renderedCrawl struct {
	*common
	intake    *intake
	changes   *changes   // owned by commitLog
	embedWait *embedWait // owned by budget
	limits    *limits    // owned by budget
	queue     *queue     // owned by hosts
	stopBy    *time.Time // owned by departure
	budget    interface{ inOutage() bool }
	results   interface {
		judgeRendered(page *wire.RenderPage, reply *wire.RenderReply) (crawl.Entry, crawl.Links)
	}
	tally interface {
		warn(code crawl.WarningCode, n int64, exampleURL string) *wire.Warning
		warnOfSchemes(from crawl.Entry, n int64)
		addOwnRecord(record, entry []byte)
	}

	encodedTerms *wire.Terms
}

func (p *renderedCrawl) Spec() *crawl.Spec { return &p.spec }

func (p *renderedCrawl) Progress() rendering.Progress {
	return rendering.Progress{
		Settled:   p.counts.Saved + p.counts.Failed + p.settled,
		Elsewhere: p.settled,
		Exhausted: p.frontier.Stats().Exhausted && !p.others.GetFetching() && !p.hasMailOut(),
		Stopping:  !p.stopBy.IsZero(),
		InOutage:  p.budget.inOutage(),
		AtLimit:   p.limits.reached != "",

		DroppedTiles: p.counts.Skips[string(crawl.SkipTiles)] > 0,
	}
}

func (p *renderedCrawl) Renderers() (live []string, expected bool) {
	if p.cfg.Renderers == nil {
		return nil, false
	}
	return p.cfg.Renderers()
}

func (p *renderedCrawl) NewJob() *wire.RenderJob {
	if p.encodedTerms.GetVersion() != p.terms.Version {
		p.encodedTerms = p.terms.encode()
	}
	return &wire.RenderJob{Crawl: wire.PartitionID(p.crawl).Crawl(), Tenant: p.owner.GetTenant(), Terms: p.encodedTerms}
}

func (p *renderedCrawl) AdsOf(page *wire.RenderPage) (servers adservers.List, gets bool) {
	return p.cfg.AdServers, p.intake.getsAds(rendering.Document(page))
}

func (p *renderedCrawl) Has(page *wire.RenderPage) bool {
	return p.post.Has(rendering.Document(page).URL)
}

func (p *renderedCrawl) Prospect(name string) rendering.Prospect {
	url, _, _ := strings.Cut(name, " ") // See index.Entry.Name.
	if !p.post.Has(url) {
		return rendering.Prospect{MayCome: p.othersWork(), BehindLinks: len(p.queue.reserve.held) > 0 && p.embedsElsewhere() == 0}
	}
	if h := p.queue.hosts[weburl.Host(url)]; h != nil && h.phase != noWork {
		return rendering.Prospect{
			MayCome:     h.phase != overdue,
			Retried:     slices.ContainsFunc(h.trouble.Retries, func(t *task) bool { return t.item.URL == url }),
			BehindLinks: h.held && h.lent == 0 && !h.waitsForDomain,
		}
	}
	if p.frontier.AllReported() && p.queue.window.unfinished() == 0 {
		return rendering.Prospect{}
	}
	return rendering.Prospect{MayCome: true, BehindLinks: len(p.queue.reserve.held) > 0 && p.frontier.Stats().Unsieved == 0}
}

func (p *renderedCrawl) AddFinds(page *wire.RenderPage, reply *wire.RenderReply) int64 {
	p.saveBuilt(page, reply.Built)
	if page.OnlyEmbeds {
		var embeds crawl.LinksBuilder
		for link := range crawl.Links(reply.Links).Each() {
			if link.Hop == crawl.HopEmbed {
				embeds.AddLink(link)
			}
		}
		reply.Links, reply.TooDeep = embeds.Links(), nil
	}
	from, links := p.results.judgeRendered(page, reply)
	found, left := p.intake.addLinks(from, cookies.Own(string(page.OwnIds)).HandToEmbeds(links)), p.intake.leftOut(from, reply.Skips)
	for link := range crawl.Links(reply.Links).Each() {
		left.Outside = left.Outside || from.MayLose(link)
	}
	left.ByScripts = left.Outside || len(reply.Skips) > 0
	p.intake.rereads.Note(left)
	p.frontier.LeaveOut(reply.TooDeep)
	if reply.Missing == 0 { // A load's last reply has them all.
		p.intake.noteLeftOut(reply.LeftOut, from.URL)
		p.intake.noteAdsLeftOut(reply.Skips[string(crawl.SkipAds)], from.URL)
		p.tally.warnOfSchemes(from, leftout.Tally(reply.LeftOut).Sum(string(crawl.SkipScheme)))
		if n := reply.Skips[string(crawl.SkipSwitch)]; n > 0 {
			p.tally.warn(crawl.WarnActionSkipped, n, from.URL)
		}
	}
	for _, again := range reply.Again {
		var link crawl.LinksBuilder
		link.Add([]byte(again.Url), crawl.HopLink)
		parent := from
		parent.Depth = again.Depth - 1 // The link adds one, also if this has wrapped around.
		p.intake.Admit(parent, link.Links())
	}
	if limit := p.allowance.EmbedWaitS; limit != nil && found > 0 {
		p.embedWait.waited = min(p.embedWait.waited, max(0, time.Duration(*limit)*time.Second-findsWait))
	}
	return found
}

func (p *renderedCrawl) Warn(code crawl.WarningCode, count int64, example string) {
	p.tally.warn(code, count, example)
}

func (p *renderedCrawl) SampleAfter() int64 {
	if p.cfg.SamplesAtOnce {
		return 0
	}
	return rendering.SampleAfter
}

func (p *renderedCrawl) PassOver(url string) {
	p.counts.Skips[string(crawl.SkipLookAlike)]++
	p.tally.warn(crawl.WarnSampled, 1, url)
}

func (p *renderedCrawl) HasComeBack(e crawl.Entry) bool {
	if e.Details.Get(crawl.Chain) == "" {
		return false
	}
	redirects := len(chainOf(e).Earlier)
	first := crawl.Entry{Path: e.Path[:max(0, len(e.Path)-redirects)]}
	return redirects > 1 && !first.IsEmbed() && p.terms.Scope.Covers(e.URL)
}

func (p *renderedCrawl) Changed() {
	p.changes.results++
	p.cfg.Wake() // Links may have waited for a page that is now done.
}

func (p *renderedCrawl) AwaitCommit() {
	if p.queue.lent == 0 {
		p.cfg.RequestCommit() // The crawl may have nothing else to do.
	}
}
