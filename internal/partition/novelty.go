package partition

// This file has package novelty judge the pages that are saved, and the URLs that are about to be fetched.

import (
	"bytes"
	"maps"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/novelty"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A URL waits for so long while another name of its page is being fetched, and its host is looked at again so often.
	twinWait, twinPoll = 5 * time.Second, 25 * time.Millisecond
	// maxFetching bounds content.fetching. A URL that finds no room may be fetched under two names.
	maxFetching, fetchingBytes = 1024, 96
)

// content is what the crawl knows of what its pages hold.
type content struct {
	tracker  *novelty.Tracker
	fetching map[uint64]fetching // by the digests of their names
	swept    time.Time           // when those that never got an answer were last removed
	vote     trapVote
	segments missingSegments
}

type fetching struct {
	url   uint64 // its digest
	since time.Time
}

func (p *results) restoreContent(log []*wire.LogEntry) {
	var stored [][]byte
	for _, entry := range log {
		stored = append(stored, entry.Novelty)
	}
	p.content = content{tracker: novelty.New(stored), fetching: map[uint64]fetching{}}
}

func (c *content) size() int64 {
	return c.tracker.Bytes() + int64(len(c.fetching)*fetchingBytes+len(c.segments)*trackBytes)
}

// judge returns the links to follow from a page that is being saved, and the page with the trail that they inherit.
func (p *results) judge(e crawl.Entry, result *wire.Result, links crawl.Links) (crawl.Entry, crawl.Links) {
	if !e.Details.AsksForURL() { // Its URL does not say what it is.
		return e, links
	}
	if !p.terms.Scope.JudgesContent() {
		p.intake.watchForTrap(e)
		return e, links
	}
	c := &p.content
	c.segments.note(e, result.Status)
	delete(c.fetching, digest(urlwords.Bare(e.URL)))
	c.tracker.SetOverBudget(p.cfg.Memory.OverBudget())
	page := novelty.Page{Entry: e, Status: int(result.Status), Truncated: result.Truncated, Sketch: result.Sketch, Links: links}
	page.WithholdsCookies = len(result.Cookies) > 0 && !e.IsSeed() && !p.spec.SharesCookies()
	page.MeetsSessions = p.jars.meetsSessions(e, result.Cookies)
	verdict := c.tracker.Judge(page)
	p.countDropped(verdict.Dropped, e.URL)
	if verdict.MayBeTrap {
		p.tally.warn(crawl.WarnTrapSuspected, 1, e.URL)
	}
	if verdict.SameAnswers > 0 {
		p.tally.warn(crawl.WarnSameAnswer, verdict.SameAnswers, e.URL)
	}
	e.Details = e.Details.With(crawl.Trail, verdict.Trail)
	return e, verdict.Links
}

// judgeAgain is judge for a page that is read again.
func (p *results) judgeAgain(e crawl.Entry, result *wire.Result) (crawl.Entry, crawl.Links) {
	if !p.terms.Scope.JudgesContent() {
		return e, result.Links
	}
	verdict := p.content.tracker.JudgeAgain(novelty.Page{Entry: e, Status: int(result.Status), Links: result.Links})
	e.Details = e.Details.With(crawl.Trail, verdict.Trail)
	return e, verdict.Links
}

// judgeRendered is judge for the links that only a browser has found. A load's last reply has them
// all, so those that one drops come back if a later one shows something new.
func (p *results) judgeRendered(page *wire.RenderPage, reply *wire.RenderReply) (crawl.Entry, crawl.Links) {
	from, links, trail := rendering.Document(page), crawl.Links(reply.Links), string(page.OwnTrail)
	isLast := reply.Missing == 0
	if trail == "" && p.terms.Scope.JudgesContent() && len(reply.Sketch) > 0 && (isLast || hasLink(links)) {
		e := from
		e.Via, e.Details = page.Via, e.Details.With(crawl.Trail, string(page.Trail))
		shown := novelty.Page{Entry: e, Status: http.StatusOK, Sketch: reply.Sketch, Links: links, Rendered: true}
		shown.MeetsSessions = isLast && page.Blank && p.jars.meetsSessions(e, cookies.Own(string(page.OwnIds))) // Any other page has been counted by its source.
		verdict := p.content.tracker.Judge(shown)
		if verdict.SameAnswers > 0 {
			p.tally.warn(crawl.WarnSameAnswer, verdict.SameAnswers, e.URL)
		}
		if links, trail = verdict.Links, verdict.Trail; !verdict.Barren {
			page.OwnTrail = []byte(trail)
		}
		if isLast {
			p.countDropped(verdict.Dropped, from.URL)
		}
	}
	from.Details = from.Details.With(crawl.Trail, trail)
	return from, links
}

func hasLink(links crawl.Links) bool {
	for link := range links.Each() {
		if link.Hop == crawl.HopLink {
			return true
		}
	}
	return false
}

func (p *results) countDropped(links int64, pageURL string) {
	if links > 0 {
		p.counts.Skips[string(crawl.SkipBarren)] += links
		p.tally.warn(crawl.WarnTrapSuspected, links, pageURL)
	}
}

// checkAlias saves a URL without a request if it is only another name of a saved page. Any other it briefs.
func (p *results) checkAlias(now time.Time, t *task, chosen int) verdict {
	if !p.terms.Scope.JudgesContent() || t.checkKey != 0 || !t.item.Details.AsksForURL() {
		return allowed
	}
	if left, limited := p.allowance.pagesGranted(p.counts.Saved); limited && p.redirects.pages().leave(left) <= p.lender.pagesOnLoan()+int64(chosen) {
		return postponed // Aliases have taken the room that the visit had when it was sized.
	}
	c, e := &p.content, t.item.Entry
	name := urlwords.Bare(e.URL)
	// Only a plain link or embed can be one. A redirect may be the site's way of asking for a parameter.
	mayBeAlias := name != e.URL && !e.IsSeed() && e.Key() == e.URL && e.Path[len(e.Path)-1] != byte(crawl.HopRedirect)
	if original, ok := c.tracker.Original(e.URL); ok && mayBeAlias {
		p.saveAlias(now, t, original)
		return givenUp
	}
	if twin, ok := c.fetching[digest(name)]; !ok || now.Sub(twin.since) >= twinWait {
		c.noteFetching(now, name, e.URL)
	} else if mayBeAlias && twin.url != digest(e.URL) {
		t.host.trouble.Pause(now.Add(twinPoll))
		return postponed
	}
	t.item.Details = c.tracker.Brief(e)
	return allowed
}

func (c *content) noteFetching(now time.Time, name, url string) {
	if now.Sub(c.swept) > twinWait {
		maps.DeleteFunc(c.fetching, func(_ uint64, f fetching) bool { return now.Sub(f.since) >= twinWait })
		c.swept = now
	}
	if len(c.fetching) < maxFetching {
		c.fetching[digest(name)] = fetching{digest(url), now}
	}
}

// setAside is for a URL that has passed checkAlias, and is not fetched yet after all. Its other names would wait for it in vain.
func (c *content) setAside(url string) {
	if name := digest(urlwords.Bare(url)); c.fetching[name].url == digest(url) {
		delete(c.fetching, name)
	}
}

func (p *results) saveAlias(now time.Time, t *task, original string) {
	var record bytes.Buffer
	// A bytes.Buffer does not fail.
	entry, _ := capture.Alias(&record, capture.Provenance{Entry: t.item.Entry, Lease: p.lease, SignedIn: p.terms.SignedIn}, original, now)
	p.tally.addOwnRecord(record.Bytes(), entry.Append(nil))
	var target crawl.LinksBuilder // The alias may be a shorter way to it.
	target.Add([]byte(original), crawl.HopRedirect)
	p.intake.Admit(t.item.Entry, target.Links())
	p.budget.chargeLimits(t, &wire.Result{RecordBytes: int64(record.Len())}, 0)
	p.chains.settle(t)
	p.counts.Saved++
	p.counts.Skips[string(crawl.SkipAlias)]++
}
