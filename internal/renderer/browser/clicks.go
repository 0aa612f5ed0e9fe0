package browser

// This file works a page's controls. tour.go chooses them, and doubts.go judges what they ask for.

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

// The bounds of one render.
const (
	maxClicks   = 400
	maxReloads  = 6
	maxControls = 2000 // in a frame at once. All together may be twice as many.
)

// tickTime is long enough for a countdown to tick.
const tickTime = 1100 * time.Millisecond

var (
	//go:embed controls.js
	controlsScript string
	//go:embed decoy.js
	decoyScript string
)

// A reader clicks through one page.
type reader struct {
	*tab
	tour
	frames     []*frame // The first is the page's own.
	present    []*control
	url        string // that the page shows
	listed     int64  // the navigations that frames has followed
	reloads    int
	decoys     int
	awaitsForm bool
	texts      map[uint32]bool // see hasNewText
	loadedWith cookies.List    // before the first click
}

// click works the controls of a page that has been loaded.
func (t *tab) click() {
	r := &reader{tab: t, tour: tour{bold: t.page.Clicks == crawl.ClicksAll}, texts: map[uint32]bool{}, loadedWith: t.cookies()}
	r.begin()
	for clicks := 0; t.ctx.Err() == nil && !r.awaitsForm; clicks++ {
		c, reload := r.next(r.present)
		switch {
		case c != nil && r.requests.notes.knows(c):
			c.done, clicks = true, clicks-1
		case c == nil && !reload: // Some may have been out of reach.
			r.requests.notes.learnOfMenus(r.all)
			t.requests.leaveUnclicked(slices.ContainsFunc(r.all, func(c *control) bool { return c.isDue() && c.mayMatter() && c.clicks == 0 && c.family.fruit > 0 }))
			return
		case c != nil && c.rank == rankChange && len(r.page.Earlier) == 0 && r.requests.awaits(): // It is clicked only for the warning, which the next load gives.
			return
		case clicks >= t.requests.list.bound(maxClicks, batchClicks) || t.hasUsed(0.5):
			t.requests.leaveUnclicked(slices.ContainsFunc(r.all, func(c *control) bool { return c.isDue() && c.mayMatter() }))
			return
		case c != nil:
			r.press(c)
			r.reportList()
		case r.mayReload():
			r.startOver()
		default:
			t.requests.leaveUnclicked(slices.ContainsFunc(r.all, func(c *control) bool { return c.isDue() && c.mayMatter() && c.detours == 0 }))
		}
	}
}

// mayReload is false of a long list, which would have to be gone through again.
func (r *reader) mayReload() bool {
	return r.reloads < maxReloads && r.requests.list.batches.Load() < maxVariants
}

// begin takes stock of a page that has just been loaded.
func (r *reader) begin() {
	r.tools.call(r.ctx, r.session, page.ResetNavigationHistory.Method, cdp.Empty{}, nil) // or a control could go back to the blank page
	r.frames, r.listed = []*frame{{}}, -1
	r.locate()
	r.requests.beginClick(nil) // The first look clicks on nothing.
	r.take(r.look(), false)
	hasRows := false
	if r.evaluate("__fairshare.hasRows()", &hasRows); hasRows { // A second look shows what changes in those without a press.
		r.run(tickTime)
		r.take(r.look(), false)
	}
}

// startOver loads the page as a new visitor's.
func (r *reader) startOver() {
	r.reloads, r.last = r.reloads+1, nil
	r.noteScripts()
	r.clear()
	r.requests.expectPage()
	r.load()
	r.begin()
}

// reload loads the page again with what it has stored, as it may ask to once it has consent.
func (r *reader) reload() {
	r.reloads++
	r.loadAgain()
	r.harvest()
	r.begin()
}

// press clicks a control, and follows up what comes of it.
func (r *reader) press(c *control) {
	asked, events, dialogs, from, taken := r.requests.useful(), r.events.Load(), r.dialogs.Load(), r.url, false
	r.requests.beginClick(c)
	var effects effects
	notice, sendsForm := r.noticeBefore(c), r.page.sendsFormOf(c)
	if sendsForm {
		r.evaluateIn(c.frame.context, "__fairshare.expectForm()", nil)
	}
	r.byReader = c.rank == rankAssent
	r.evaluateIn(c.frame.context, fmt.Sprintf("__fairshare.press(%d)", c.Number), &taken)
	if r.byReader = false; taken {
		r.run(stepTime, 4*stepTime)
		effects = r.effects(c)
	}
	if sendsForm && r.sendForm(c, notice, r.dialogs.Load() > dialogs) {
		return
	}
	if !effects.changed && r.events.Load() == events && r.url == from {
		r.judgeDeparture(c, notice, "")
		r.passOver(c)
		return
	}
	p := c.purpose
	if r.dialogs.Load() > dialogs { // It wants to know whether the reader is sure.
		p = changesSite
	} else if p == unknown && r.url != from {
		p = showsContent
	}
	// If a router has led to another page, that gets its own render.
	hasLeft := func() bool {
		return c.followed && r.url != from || effects.gone && pageOf(r.url) != pageOf(from)
	}
	var seen []sight
	if !hasLeft() && p != changesSite {
		if r.keep(effects.documents); r.scrollAfter(c, r.events.Load() > events) {
			r.keep(r.effects(c).documents)
		}
		seen = r.look()
	}
	decoys := r.decoys
	isNew := slices.ContainsFunc(seen, r.isNewLink)
	waits, misled := r.settleWants(c, p)
	if misled {
		effects = r.effects(c) // They are of our own making, and are not kept.
	}
	data := r.requests.routerData()
	o := outcome{fruitful: isNew || r.requests.useful() > asked, shows: effects.shows && !misled, left: hasLeft()}
	o.spent = misled || o.left || data != "" || !slices.Contains(c.frame.present, c.Number) || c.rank > rankRetreat && !o.fruitful
	if c.rank == rankLink { // A blank page asks for the same, whether it is loaded or a router leads to it.
		o.fruitful = !r.page.Blank || !o.left || waits
	}
	if c.followed && (o.left && !waits && !r.requests.hasCalled() || data != "") { // A call may be for this page's own data.
		r.requests.notes.learn(c.routedKey(), "1")
	}
	c.stirred = c.stirred || isNew || r.events.Load() > events || r.url != from
	r.clicked(c, o)
	r.take(seen, false)
	if o.fruitful && !o.left && !misled && p != changesSite && len(effects.documents) > 0 {
		r.requests.learnPager(c)
	}
	switch reloads := r.depart(c, p, from, notice); {
	case reloads && (p == showsContent || p == unknown && notice.isAlone) && r.mayReload():
		r.reload()
		r.judgeReload(c, notice)
	case o.left:
		r.goBack(from)
	case r.decoys > decoys || p == changesSite:
		r.take(r.look(), misled || p == changesSite)
	}
}

func (r *reader) locate() {
	r.evaluate("location.href", &r.url)
	r.url = withoutAnchor(r.url)
}

// withoutAnchor returns a URL without its fragment, unless that is a route.
func withoutAnchor(url string) string {
	if document, fragment, _ := strings.Cut(url, "#"); len(fragment) < 2 || strings.IndexAny(fragment, "/!") != 0 {
		return document
	}
	return url
}

// pageOf returns a URL without its query, and without that of its route.
func pageOf(url string) string {
	document, route, _ := strings.Cut(url, "#")
	return path(document) + path(route)
}

// scrollAfter brings into view what a click may have left waiting for that, and goes through the boxes that it has opened.
func (r *reader) scrollAfter(c *control, asked bool) (moved bool) {
	if c.rank <= rankConsent && (asked || !c.IsField) { // A consent may free what loads on scrolling, anywhere in the page.
		r.evaluate("__fairshare.scrollAnew()", nil)
		r.run(stepTime)
		r.scroll()
		return true
	}
	for screens := 0; (asked || screens < patience) && r.mayGoOn(); screens++ {
		further := false
		if r.evaluateIn(c.frame.context, "__fairshare.reveal()", &further); !further {
			break
		} else if screens == maxScreens {
			r.requests.cut("a click has added more than %d screens", maxScreens)
			break
		}
		moved = true
		r.run(stepTime)
	}
	return r.scrollAll(false) || moved
}

func (r *reader) goBack(to string) {
	r.evaluate("history.back()", nil)
	r.await(r.idle)
	r.run(stepTime)
	r.settleWants(r.last, showsContent)
	if r.effects(r.last); r.url == to {
		r.last = nil
		r.take(r.look(), false)
	} else if r.present = nil; r.mayReload() {
		r.startOver()
	}
}

// depart makes links of where a click has taken the page, or has tried to, and reports whether that is where it was.
func (r *reader) depart(c *control, p purpose, from string, n notice) (reloads bool) {
	if p != changesSite && pageOf(r.url) != pageOf(from) {
		r.requests.follow(r.url)
	}
	here, _ := weburl.Normalize(from)
	departures := r.requests.takeDepartures()
	if len(departures) == 0 && p != changesSite {
		r.judgeDeparture(c, n, "")
	}
	for _, url := range departures {
		switch document, _ := crawl.SplitRoute(url); {
		case document == here:
			reloads = true
		case c.isRoutersFile(document):
		case p != changesSite && r.judgeDeparture(c, n, document):
		case r.page.maySendAll(document) || c.leadsToPage(p, document):
			r.requests.follow(url)
		case r.page.Takes(document, crawl.HopLink):
			r.requests.withhold(document)
		}
	}
	return reloads
}
