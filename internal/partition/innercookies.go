package partition

// Some pages are served only to a visitor who has been to another, which is not the seed. What such inner pages set must not
// change how others are archived (cookies.go). So it is kept apart, and sent only to a URL that has turned a request away without it.

import (
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// The values of crawl.InnerCookies.
const (
	InnerCookiesKept = "kept"
	innerCookiesSent = "sent"
)

// After maxFutile second requests in a row that were turned away too, a host gets none until it sets another cookie.
const maxFutile = 20

// keepInnerCookies takes those of a page that is being saved.
func (p *Partition) keepInnerCookies(now time.Time, t *task, set cookies.List) {
	if len(set) == 0 || p.spec.SharesCookies() || t.item.IsEmbed() || p.spec.Retry.WasSeed(t.item.Entry) {
		return
	} else if p.maySwitch(t) && cookies.OnlySwitches(t.item.URL, t.item.Via) {
		set = set.WithoutIDs()
	}
	had := len(p.innerCookies.For(cookies.Inner, t.host.name))
	p.innerCookies.Add(now, cookies.Inner, t.host.name, set.WithoutPreferences().Lasting(now))
	if len(p.innerCookies.For(cookies.Inner, t.host.name)) > had {
		t.host.futile = 0
	}
	p.innerCookies.Trim(cookies.SmallJar)
}

func (p *Partition) restoreCookies(stored []*wire.SiteCookies) {
	isInner := func(s *wire.SiteCookies) bool { return cookies.Visitor(s.Visitor) == cookies.Inner }
	p.cookies.Restore(slices.DeleteFunc(slices.Clone(stored), isInner))
	p.innerCookies.Restore(slices.DeleteFunc(slices.Clone(stored), func(s *wire.SiteCookies) bool { return !isInner(s) }))
	p.innerCookies.Trim(cookies.SmallJar)
}

// withInnerCookies adds them to a task's own if it has been turned away, and otherwise notes in the task that there are some.
func (p *Partition) withInnerCookies(now time.Time, t *task) cookies.List {
	// So it is with the seed's ids, for a request that must neither change what the site has noted under them, nor suffer from it.
	hasSeeds := len(p.cookies.For(cookies.FromSeed(t.item.Seed), t.host.name)) > 0
	apart := hasSeeds && !p.terms.Session.SignsIn() && t.checkKey == 0 && t.item.Details.Get(crawl.NeedsIDs) == "" &&
		t.item.Details.Get(crawl.InnerCookies) != innerCookiesSent && (t.item.Details.Get(crawl.Counted) != "" || p.maySwitch(t))
	own := p.cookiesOf(now, t, apart)
	var withheld []string
	if apart {
		for _, c := range p.cookiesOf(now, t, false).Pairs(now, t.item.URL).Without(own.Pairs(now, t.item.URL)) {
			withheld = append(withheld, c.Name)
		}
	}
	t.item.Details = t.item.Details.With(crawl.Withheld, strings.Join(withheld, " "))
	inner := p.innerCookies.For(cookies.Inner, t.host.name)
	if len(inner) == 0 && !apart || t.lookup != nil || t.checkKey != 0 {
		return own
	}
	all, state := inner.With(now, p.cookiesOf(now, t, false)), ""
	if t.item.Details.Get(crawl.InnerCookies) == innerCookiesSent {
		return all
	}
	isGET := t.item.Details.Get(crawl.Method) == ""
	if isGET && t.host.futile < maxFutile && len(all.Header(now, t.item.URL)) > len(own.Header(now, t.item.URL)) {
		state = InnerCookiesKept
	}
	t.item.Details = t.item.Details.With(crawl.InnerCookies, state)
	return own
}

// askWithInnerCookies queues a task that was turned away once more, unless there is nothing else to send.
func (p *Partition) askWithInnerCookies(t *task) bool {
	if t.item.Details.Get(crawl.InnerCookies) != InnerCookiesKept {
		return false
	}
	t.item.Details = t.item.Details.With(crawl.InnerCookies, innerCookiesSent)
	p.queue.putBack(t)
	return true
}

// judgeInnerCookies takes the response to any request.
func judgeInnerCookies(t *task, result *wire.Result) {
	switch {
	case t.item.Details.Get(crawl.InnerCookies) != innerCookiesSent:
	case result.WantsCookies, result.Redirect != nil:
		t.host.futile++
	default:
		t.host.futile = 0
	}
}
