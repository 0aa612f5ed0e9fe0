package partition

// No two pages share an id (cookies/ids.go). A seed's ids are for the seed and its embeds. Every other page is asked
// for by a visitor of its own, who has the seed's other cookies. The page's embeds and scripts get the ids that it was given.
//
// If the site turns that visitor away, a new one first walks to the page: see pipeline/ownids.go.
// A few pages are also asked for by a known visitor, in case newcomers get only a teaser: see teasers.go.

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// HasOwnVisitor reports whether a request goes without the ids of its seed.
func (t *Terms) HasOwnVisitor(e crawl.Entry) bool {
	return t.KeepsVisitorsApart() && !e.IsEmbed() && !t.Spec.Retry.WasSeed(e)
}

// KeepsVisitorsApart is false for a crawl that is a single visitor: one that is signed in, or shares all its cookies.
func (t *Terms) KeepsVisitorsApart() bool { return !t.Spec.SharesCookies() && !t.Session.SignsIn() }

func (p *jars) hasOwnVisitor(t *task) bool {
	return t.lookup == nil && p.terms.HasOwnVisitor(t.item.Entry)
}

// lackedIDs returns the ids of a task's seed that it goes without.
func (p *jars) lackedIDs(now time.Time, t *task) cookies.List {
	seeds := p.cookies.For(cookies.FromSeed(t.item.Seed), t.host.name)
	consent := p.cookies.For(cookies.Consenting, t.host.name)
	if len(seeds)+len(consent) == 0 || !p.hasOwnVisitor(t) {
		return nil
	}
	return seeds.IDs().With(now, sessionsBeside(consent)).For(now, t.item.URL)
}

// planWalk takes a task that has been turned away and is being lent, with the cookies that it now gets. If those have
// other pages' ids, it is told where it can get its own in their place. Its turns are only for its own host.
func (p *jars) planWalk(now time.Time, t *task, all cookies.List) {
	details := t.item.Details
	if !p.hasOwnVisitor(t) || details.Get(crawl.OwnIDs) != "" || len(chainOf(t.item.Entry).HeldIds) > 0 || len(all.IDs().For(now, t.item.URL)) == 0 {
		return
	}
	way := slices.Clone(p.cookies.Way(cookies.FromSeed(t.item.Seed), t.host.name))
	if via := t.item.Via; via != "" && !slices.Contains(way, via) && details.Get(crawl.Chain) == "" {
		way = append(way, via)
	}
	way = slices.DeleteFunc(way, func(url string) bool { return weburl.Host(url) != t.host.name || !p.triage.isStillAllowed(url) })
	t.item.Details = details.With(crawl.WayToIDs, strings.Join(way, " "))
}

// holdBackIDs takes the cookies that a link's redirect has set, and returns those that the target gets at first.
// A link such as /a?l=cy that leads on to /a may have put a choice under its ids, which must not decide how /a is archived.
// It may also have put a pass there, so the target gets the ids if it turns its visitor away.
func (p *jars) holdBackIDs(t *task, chain *wire.Chain, set cookies.List, target string) cookies.List {
	if wasTurnedAway(t) {
		chain.Cookies = cookies.List(chain.HeldIds).Merged(chain.Cookies)
	}
	chain.HeldIds = nil
	if len(chain.Earlier) > 0 || !p.hasOwnVisitor(t) || !cookies.Returns(t.item.URL, target) || p.redirects.isCheck(digest(target)) {
		return set
	}
	chain.HeldIds = set.IDs()
	return set.WithoutIDs()
}

// handOnIDs takes a response that is being saved, and gives its ids to its embeds. It notes them in the task for those that scripts will ask for.
func (p *jars) handOnIDs(now time.Time, t *task, result *wire.Result) {
	if !p.terms.KeepsVisitorsApart() || p.spec.Retry.WasSeed(t.item.Entry) || len(result.Cookies) == 0 && t.item.Details.Get(crawl.Chain) == "" {
		return
	}
	if ids := cookies.List(chainOf(t.item.Entry).Cookies).Then(now, result.Cookies).IDs(); len(ids) > 0 {
		result.Links = ids.HandToEmbeds(result.Links)
		t.item.Details = t.item.Details.With(crawl.OwnIDs, ids.AsOwn())
	}
}

// warnOfLackedSession takes a response that is being saved. It warns if there is a sign that the page needs a session which its visitor lacks.
func (p *jars) warnOfLackedSession(now time.Time, t *task, result *wire.Result) {
	if !p.hasOwnVisitor(t) {
		return
	}
	p.noteIfOpen(now, t, result)
	details, isServed := t.item.Details, result.Status/100 == 2
	inDoubt := isServed && p.mayLackSeedsState(now, t, result)
	if wasTurnedAway(t) { // It is turned away still, or has been let in by an id that other pages get too.
		own := details.Get(crawl.OwnIDs)
		inDoubt = own+details.Get(crawl.WayToIDs) != "" && (result.WantsCookies || isServed && len(cookies.Own(own)) == 0)
	}
	if inDoubt {
		p.tally.warn(crawl.WarnCookiesForgotten, 1, t.item.URL)
	}
}

// maxOpenHosts bounds those that a holder remembers. The next page that a host serves has it remembered again.
const maxOpenHosts = 4096

// noteIfOpen remembers a host that has served a page at once to a visitor without the seed's ids. See crawl.OpenSite.
func (p *jars) noteIfOpen(now time.Time, t *task, result *wire.Result) {
	key := digest(t.host.name)
	if p.openHosts[key] || result.Status != http.StatusOK || wasTurnedAway(t) || crawl.IsNamedLikeAFile(t.item.URL) || len(p.lackedIDs(now, t)) == 0 {
		return
	}
	if p.openHosts == nil || len(p.openHosts) == maxOpenHosts {
		p.openHosts = map[uint64]bool{}
	}
	p.openHosts[key] = true
}

// mayLackSeedsState reports whether a seed's session is more than what any newcomer gets. That is likely if the seed's URL
// chooses a language or a search, or only leads on to the front page. It is possible if the site gives no such id to a page that comes without one.
func (p *jars) mayLackSeedsState(now time.Time, t *task, result *wire.Result) bool {
	lacked := p.lackedIDs(now, t)
	if !lacked.HasSession() {
		return false
	}
	sent := p.cookiesOf(now, t)
	got := sent.Merged(result.Cookies).Pairs(now, t.item.URL)
	mayHoldState := func(c cookies.Pair) bool { return cookies.MayHoldState(c.Name) }
	if !crawl.IsNamedLikeAFile(t.item.URL) && slices.ContainsFunc(lacked.Pairs(now, t.item.URL).Without(got), mayHoldState) {
		return true
	}
	way := p.cookies.Way(cookies.FromSeed(t.item.Seed), t.host.name)                          // Its later steps are the site's own redirects.
	if len(way) > 1 && weburl.RequestURI(way[0]) != "/" && weburl.RequestURI(way[1]) == "/" { // as /cymraeg does, once it has noted the choice
		return true
	}
	return len(way) > 0 && urlwords.MayChoose(way[0]) && !repeatsChoice(t.item.URL, sent.Header(now, t.item.URL), way[0])
}

// repeatsChoice reports whether a request has all of a seed's query, in its URL or as a cookie, or lies in the folder of a seed that has none.
func repeatsChoice(url, cookie, seed string) bool {
	folder, query, _ := strings.Cut(seed, "?")
	if query != "" {
		return strings.Contains(url+"&", query+"&") || strings.Contains(cookie+";", query+";")
	}
	return strings.HasPrefix(url, strings.TrimSuffix(folder, "/")+"/")
}

// meetsSessions reports whether a page is one of several visitors at a site that gives out ids. It takes the cookies that the page was given.
func (p *jars) meetsSessions(e crawl.Entry, given cookies.List) bool {
	return p.terms.HasOwnVisitor(e) &&
		(given.HasSession() || p.cookies.For(cookies.FromSeed(e.Seed), weburl.Host(e.URL)).HasSession())
}
