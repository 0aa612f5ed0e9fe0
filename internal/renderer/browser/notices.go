package browser

// This file finds out whether a page is a wall: a notice that the site shows in place of a page until its visitor has agreed.
//
// The browser presses the notice's button as it does any other. Most notices then only hide, or the page reloads without
// the notice, and the server has no part in that. The server has a part if the page goes elsewhere, or still shows the notice
// or nothing at all after a reload. The crawl then gets the new cookies, and asks for the page again: see crawl.BehindNotice.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/chromedp/cdproto/storage"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/consent"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Consent is what a visitor has, and where the visitor goes, after agreeing to a wall.
type Consent struct {
	Cookies cookies.List
	Goal    string // normalised. It is the page itself if that only reloads
	IsAlone bool   // The wall shows little but its notice.
}

// acceptsNotices is false for a crawl with secrets, which must not agree to anything in its user's name.
func (p Page) acceptsNotices() bool { return p.Session == nil && !p.Passive }

// A notice is alone if its page has fewer links and characters beside it.
const fewLinks, littleText = 10, 2000

// A notice is how the page stood before a control was pressed.
type notice struct {
	isAlone   bool // The page shows little else, or a redirect has led here that names the page to go back to. A page for signing in never is.
	isBare    bool // It is alone, and shows next to nothing else. A short page with a banner is not bare.
	resources int  // that the page had asked for
	refusals  int  // of its requests and forms
}

func (r *reader) noticeBefore(c *control) (n notice) {
	r.requests.locked(func() { n.resources, n.refusals = len(r.requests.order), r.requests.refusals })
	if crawl.NamesWayBack(r.page.URL, r.page.From) {
		r.evaluate("!__fairshare.asksPassword()", &n.isAlone)
		n.isBare = n.isAlone
		return n
	}
	// A control outside a notice may be a switch of the language, which any page can have.
	inNotice := c.liesInNotice()
	if !inNotice && !r.page.IsSeed && r.page.From == "" || !inNotice && c.Link != "" && c.Link != r.page.From {
		return n
	}
	number := c.Number
	if c.frame.context != 0 {
		number = 0 // The whole frame is the notice.
	}
	beside, asksPassword := r.beside(number), false
	if beside.Links >= fewLinks || beside.Text >= littleText {
		return n
	} else if r.evaluate("__fairshare.asksPassword()", &asksPassword); asksPassword {
		return n
	}
	n.isBare = beside.isBare()
	n.isAlone = n.isBare || inNotice || r.page.IsSeed && beside.Links == 0
	return n
}

// An amount is how many links and characters a page shows.
type amount struct{ Links, Text int }

func (a amount) isBare() bool {
	return a.Links <= consent.MaxOtherLinks && a.Text <= consent.MaxOtherText
}

// beside returns what the page shows outside the box of the control with a number, or all that it shows if that is 0.
func (r *reader) beside(number int) (a amount) {
	r.evaluate(fmt.Sprintf("__fairshare.beside(%d)", number), &a)
	return a
}

// liesInNotice reports whether a control belongs to a notice about cookies. That its code sets a cookie does not show that.
func (c *control) liesInNotice() bool {
	names := strings.ReplaceAll(c.Names+" "+c.Around, "document.cookie", "")
	return c.rank == rankAssent || c.rank == rankConsent && (codeWords.senseOf(names).has(privacy) || c.Overlaid && labelWords.senseOf(c.Notice).has(privacy))
}

// stillShows reports whether a reader would see a control after its click. A banner may fade or slide out, and stay in the page.
func (r *reader) stillShows(c *control) (shows bool) {
	r.evaluateIn(c.frame.context, fmt.Sprintf("__fairshare.isInSight(%d)", c.Number), &shows)
	return shows && slices.Contains(r.present, c)
}

// judgeDeparture takes a click that has not reloaded the page, and reports whether it was the answer to a wall.
// Any control may be that if it stores a cookie and leads back to the page that was turned away, as at a question of age.
func (r *reader) judgeDeparture(c *control, n notice, goal string) bool {
	if goal == "" && (n.isAlone && c.rank == rankAssent || c.Link == r.page.From) {
		goal = c.Link
	}
	leadsBack := r.page.From != "" && (goal == r.page.From || goal == "" && c.rank == rankAssent && r.stillShows(c))
	switch {
	case c.rank == rankChange:
		return false
	case c.rank == rankAssent && goal != "":
	case leadsBack && n.isAlone && (r.awaitsAnswer(c, n) || len(r.newCookies()) > 0):
		goal = r.page.From
	default:
		r.judgeRefusal(c, n)
		return false
	}
	if !r.awaitsAnswer(c, n) {
		r.agree(n, r.newCookies(), goal)
	}
	return true
}

// judgeReload takes a click after which the page has been loaded again, with all that it had stored.
func (r *reader) judgeReload(c *control, n notice) {
	if c.rank != rankAssent && (!n.isAlone || c.Selects) {
		return
	}
	if !slices.Contains(r.present, c) { // A wall's script may hide the notice too, but then it has nothing else to show.
		if r.requests.awaits() || c.rank != rankAssent || !n.isBare || !r.beside(0).isBare() {
			return
		}
		n.isAlone = false // or a page that is only a picture would warn
	}
	if r.awaitsAnswer(c, n) {
		return
	}
	if set := r.newCookies(); len(set) > 0 || n.isAlone && c.rank == rankAssent {
		own, _ := crawl.SplitRoute(r.page.URL)
		r.agree(n, set, own)
	}
}

// judgeRefusal finds a wall that stays because the crawl does not send its answer.
func (r *reader) judgeRefusal(c *control, n notice) {
	refused := false
	r.requests.locked(func() {
		isWithheld := func(res *resource) bool { return res.missed && res.doubtful && res.forScripts }
		refused = r.requests.refusals > n.refusals || !r.page.acceptsNotices() && slices.ContainsFunc(r.requests.order[n.resources:], isWithheld)
	})
	if refused && c.rank == rankAssent && n.isBare && r.stillShows(c) {
		r.requests.locked(func() { r.requests.found.Walled = true })
	}
}

// awaitsAnswer has the crawl send what a wall's script has told the site before it went on, since the answer may set the cookie.
func (r *reader) awaitsAnswer(c *control, n notice) (awaits bool) {
	if c.rank != rankAssent || !r.page.acceptsNotices() {
		return false
	}
	r.requests.locked(func() {
		for _, res := range r.requests.order[n.resources:] {
			if res.missed && res.forScripts && res.Again && !res.surplus && weburl.Host(res.URL) == weburl.Host(r.page.URL) {
				res.doubtful, res.refused, awaits = false, false, true
			}
		}
	})
	return awaits
}

// agreeByForm takes the form of a notice. The answer's cookies are the consent, and its redirect is the way on.
func (r *reader) agreeByForm(c *control, n notice, f *form) {
	r.clicked(c, outcome{spent: true})
	if f.Method != "post" {
		goal, _ := weburl.Normalize(f.link())
		r.judgeDeparture(c, n, goal)
		return
	}
	// A wall may lie on a host of its own, which only its own form is sent to.
	url, answer := r.post(f, func(url string) bool {
		return r.page.AtSeeds(url) && r.page.AtSeeds(f.Origin+"/") || r.page.From != "" && r.page.AtSeeds(r.page.From) && n.isAlone && weburl.Origin(url) == f.Origin
	})
	if answer.toCome {
		return
	} else if answer.status == 0 || answer.status >= http.StatusBadRequest {
		r.requests.locked(func() { r.requests.found.Walled = r.requests.found.Walled || n.isBare })
		return
	}
	goal, _ := crawl.SplitRoute(r.page.URL)
	if target, err := weburl.Resolve(url, answer.header.Get("Location")); answer.status/100 == 3 && err == nil {
		goal = target
	} else if r.page.From != "" {
		goal = r.page.From
	}
	r.agree(n, r.newCookies().Merged(cookies.Parse(time.Now(), url, slices.Values(answer.header["Set-Cookie"]))), goal)
}

// agree keeps the first consent of a render. A page that was itself fetched with consent is a wall that has not given way.
func (r *reader) agree(n notice, set cookies.List, goal string) {
	r.requests.locked(func() {
		switch found := &r.requests.found; {
		case !r.page.acceptsNotices() || r.page.BehindNotice:
			found.Walled = found.Walled || n.isAlone
		case found.Consent == nil:
			found.Consent = &Consent{set.Fitted(time.Now()), goal, n.isAlone}
		}
	})
}

// cookies returns the browser's, without their time limits, since the page's clock is not the crawl's.
func (t *tab) cookies() (all cookies.List) {
	for _, c := range do(t, "", storage.GetCookies, storage.GetCookiesParams{BrowserContextID: t.context}).Cookies {
		host, isWide := strings.CutPrefix(c.Domain, ".")
		field := c.Name + "=" + c.Value + "; Path=" + c.Path
		if isWide {
			field += "; Domain=" + host
		}
		all = append(all, cookies.Parse(time.Now(), "https://"+host+"/", slices.Values([]string{field}))...)
		if c.Secure && len(all) > 0 && all[len(all)-1].Name == c.Name {
			all[len(all)-1].Secure = true
		}
	}
	return all
}

// newCookies returns those that clicks have set or changed.
func (r *reader) newCookies() cookies.List {
	type identity struct{ name, value, domain string }
	old := map[identity]bool{}
	for _, c := range r.loadedWith {
		old[identity{c.Name, c.Value, c.Domain}] = true
	}
	return slices.DeleteFunc(r.cookies(), func(c *wire.Cookie) bool { return old[identity{c.Name, c.Value, c.Domain}] })
}
