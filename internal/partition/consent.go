package partition

// A visitor's consent to a site's notice is for the whole crawl, so its cookies go to all pages, even if they look like ids.
// But the site may start a session in the same answer. That counts as a seed's id: a page gets it only if it is turned away.
// A notice may lie at another domain than its site, so in a divided crawl such cookies go into the mail.

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// keepConsent takes the cookies that agreeing has set, in a browser or by the site's redirects.
func (p *jars) keepConsent(now time.Time, seed uint32, set cookies.List) {
	var marked cookies.List
	for _, c := range set {
		if p.spec.SharesCookies() || p.isSession(seed, c) {
			marked = append(marked, c)
		} else {
			marked = append(marked, cookies.List{c}.AsSettings()...)
		}
	}
	p.storeConsent(now, marked)
}

// storeConsent takes cookies that keepConsent has judged, here or in another part.
func (p *jars) storeConsent(now time.Time, set cookies.List) {
	if len(set) == 0 {
		return
	}
	visitor, before := cookies.Consenting, p.cookies.Size()
	if p.spec.SharesCookies() {
		visitor = cookies.Everyone
	}
	for _, c := range set {
		site := "http://" + c.Domain + "/"
		if p.post.Has(site) {
			p.cookies.Add(now, visitor, c.Domain, cookies.List{c})
			continue
		}
		encoded, _ := proto.Marshal(c) // Cookies are UTF-8.
		p.news = append(p.news, &wire.Parcel{Bucket: p.post.BucketOf(site), Consent: encoded})
	}
	p.trimCookies(before)
}

// isSession takes a cookie that has come with a consent, which often looks like an id itself. A session's cookie is
// named like one, or like an id that the site gave the seed before any consent.
func (p *jars) isSession(seed uint32, c *wire.Cookie) bool {
	has := func(visitor cookies.Visitor, isID bool) bool {
		return slices.ContainsFunc(p.cookies.For(visitor, c.Domain), func(old *wire.Cookie) bool { return old.Name == c.Name && cookies.IsID(old) == isID })
	}
	return cookies.NamesSession(c.Name) || has(cookies.FromSeed(seed), true) && !has(cookies.Consenting, false)
}

// sessionsBeside returns the sessions that have come with a consent. If nothing else has come, the site keeps the consent in them.
// Every page needs them then, so it returns none.
func sessionsBeside(consent cookies.List) cookies.List {
	if sessions := consent.IDs(); len(sessions) < len(consent) {
		return sessions
	}
	return nil
}

// lacksConsent reports whether a task goes without a session that has come with a consent.
func (p *jars) lacksConsent(t *task) bool {
	return len(sessionsBeside(p.cookies.For(cookies.Consenting, t.host.name))) > 0 &&
		p.hasOwnVisitor(t) && !wasTurnedAway(t) && !t.item.Details.IsBehindNotice()
}

// askBehindNotice takes a response that is being saved. If that is a notice, and its visitor has gone without the session
// that came with the consent, then the site may keep the consent there. The page is asked for again, with that session.
func (p *jars) askBehindNotice(t *task, result *wire.Result) {
	if result.AsksConsent && p.lacksConsent(t) && !t.item.IsTarget() {
		var again crawl.LinksBuilder
		again.AddLink(crawl.Link{URL: []byte(t.item.URL), Hop: crawl.HopRedirect, Details: crawl.Details("").With(crawl.Apart, crawl.BehindNotice)})
		result.Links = append(slices.Clip(result.Links), again.Links()...)
	}
}

// passWall returns the details for the target of a redirect, which lies behind a notice if the redirect does.
func (p *jars) passWall(now time.Time, from crawl.Entry, result *wire.Result, target crawl.Details) crawl.Details {
	if !from.Details.IsBehindNotice() {
		return target
	}
	agrees := from.Details.Get(crawl.Agrees)
	if agrees != "" {
		p.keepConsent(now, from.Seed, result.Cookies)
	}
	return target.With(crawl.Apart, crawl.BehindNotice).With(crawl.Agrees, agrees)
}
