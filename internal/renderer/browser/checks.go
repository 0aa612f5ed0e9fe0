package browser

// Some hosts send each newcomer a page that shows nothing, sets a cookie by script, and comes back to the same address.
// Such a check is a wall that asks no question, so the crawl passes it as it does a notice: see notices.go.
//
// A page such as /a?l=cy may also set a cookie and go on, to /a. That is a reader's choice, and must not reach other pages.
// So the cookies count only if the page comes back with no less in its address. A seed's count as if its server had set them.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// judgeCheck takes a page that has been loaded.
func (t *tab) judgeCheck() {
	r, forward := t.requests, ""
	r.locked(func() { forward = r.found.Forward })
	if forward == "" && !t.keepsReloading {
		return
	}
	var shown struct {
		amount
		Pictures int // A page that reloads with one is likelier a webcam.
	}
	if t.evaluate("__fairshare.amount()", &shown); !shown.isBare() || forward == "" && shown.Pictures > 0 {
		return
	}
	set := t.cookies()
	own, _ := crawl.SplitRoute(t.page.URL)
	r.mu.Lock()
	defer r.mu.Unlock()
	set = slices.DeleteFunc(set, func(c *wire.Cookie) bool { return r.sitesCookies[c.Name] || !cookies.GoesTo(c, weburl.Host(own)) })
	comesBack := forward == "" || path(forward) == path(own) && len(forward) >= len(own)
	staysAtSite := crawl.RegisteredDomain(weburl.Host(forward)) == crawl.RegisteredDomain(weburl.Host(own))
	switch found := &r.found; {
	case len(set) == 0:
	case comesBack:
		t.acceptCheck(set, own)
	case forward == t.page.From:
		t.acceptCheck(set, forward)
	case t.page.IsSeed && staysAtSite && t.page.acceptsNotices():
		found.SeedCookies = set.Fitted(t.page.Captured)
	case t.page.IsSeed && t.page.From != "" && path(t.page.From) == path(own): // It is the last step of a check that has not given way.
		found.Misled, found.Walled = true, true
	}
}

// acceptCheck needs requests.mu. Only a cookie that looks like a pass goes to all pages. One such as lang=cy may be a reader's choice.
// A seed's goes to that seed's pages, and another page's goes nowhere.
func (t *tab) acceptCheck(set cookies.List, goal string) {
	found, set := &t.requests.found, set.Fitted(t.page.Captured)
	if !t.page.acceptsNotices() || t.page.BehindNotice || !t.page.IsSeed && len(set.IDs()) == 0 {
		found.Walled = found.Walled || found.Forward != ""
		return
	}
	if found.Consent = (&Consent{set.IDs(), goal, true}); t.page.IsSeed {
		found.SeedCookies = set.WithoutIDs()
	}
	if found.Cut == keptReloading { // The archive could only give it the same page.
		found.Cut = ""
	}
}
