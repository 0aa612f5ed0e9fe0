package browser

// This file sends the only forms that a crawl sends, and only under posts: all. They are a pager's and a notice's (notices.go).
//
// Chromium itself still submits none. forms.js says what a form would have sent, and that request is missed like any other.
// Once the crawl has saved the answer, the form's frame is taken there, and the tour goes on.

import (
	"cmp"
	"context"
	_ "embed"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/page"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/post"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

//go:embed forms.js
var formsScript string

// A form is what forms.js says of one that the page has tried to submit.
type form struct {
	Action, Method string
	Origin         string // of its document
	Fields         string // as a query
}

// link returns where a form leads that is not posted.
func (f *form) link() string {
	action, _, _ := strings.Cut(f.Action, "#")
	return path(action) + "?" + f.Fields
}

// A posted is a form's answer, which the next document of a frame is to be.
type posted struct {
	frame  cdp.FrameID
	answer response
}

// turnsPage reports whether a control seems to lead to another page of a list.
func (c *control) turnsPage() bool {
	isNumbered := len(words(c.Label)) == 0 && c.Label != "" && c.Peers > 1 && (!c.Scale || codeWords.senseOf(c.Names).has(paging))
	return c.rank == rankOnward || (c.rank == rankContent || c.rank == rankUnknown) && (isNumbered || codeWords.senseOf(c.Script).has(paging))
}

// sendsFormOf reports whether the crawl would send a form that a control submits.
func (p Page) sendsFormOf(c *control) bool {
	return p.Posts == crawl.PostsAll && !p.Passive && (c.turnsPage() || c.rank == rankAssent && p.acceptsNotices())
}

// sendForm reports whether a click has submitted a form. One that the page has first asked a question about is not sent.
func (r *reader) sendForm(c *control, n notice, asked bool) bool {
	var f *form
	switch r.evaluateIn(c.frame.context, "__fairshare.takeForm()", &f); {
	case f == nil:
		return false
	case asked || !r.mayGoTo(f):
		r.requests.cannotCapture("FORM", r.page.Session.Hide(f.Action))
		r.passOver(c)
	case c.rank == rankAssent:
		r.agreeByForm(c, n, f)
	default:
		r.turnPage(c, f)
	}
	return true
}

// mayGoTo is false of a form whose address is named for a change, such as /subscribe. A page's own address may have any name.
func (r *reader) mayGoTo(f *form) bool {
	url, err := weburl.Normalize(f.Action)
	own, _ := crawl.SplitRoute(r.page.URL)
	return err == nil && len(url) <= crawl.MaxURLBytes && (path(url) == path(own) || !senseOfURL(url).has(change) && !r.page.isAction(url))
}

// post returns the saved answer to a form. Its status is zero if there is none, and toCome says whether the crawl will ask for it.
func (r *reader) post(f *form, isAllowed func(url string) bool) (url string, answer response) {
	url, _ = weburl.Normalize(f.Action) // mayGoTo has checked it.
	if url = r.page.Session.Hide(url); len(f.Fields) > post.MaxBodyBytes || !isAllowed(url) || !r.page.Takes(url, crawl.HopEmbed) {
		r.requests.cannotCapture("FORM", r.page.Session.Hide(f.Action))
		return url, response{}
	}
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Origin": {f.Origin}}
	var pairs cookies.Pairs
	for _, c := range do(r.tab, r.session, network.GetCookies, network.GetCookiesParams{URLs: []string{f.Action}}).Cookies {
		pairs = append(pairs, cookies.Pair{Name: c.Name, Value: c.Value})
	}
	if line := pairs.String(); line != "" && len(line) < maxHeaderBytes {
		header.Set("Cookie", line)
	}
	details := crawl.Details("").With(crawl.Method, http.MethodPost).With(crawl.Body, f.Fields).With(crawl.ScriptHeaders, scriptHeaders(header, true))
	return url, r.requests.loadForm(r.ctx, url, details)
}

func (r *requests) loadForm(ctx context.Context, url string, details crawl.Details) response {
	var res *resource
	r.locked(func() {
		if res = r.resourceFor(request{ResourceType: "Document"}, url, details, true); res != nil {
			res.Again, res.Used, res.doubtful = true, true, false
		}
	})
	if res == nil {
		return response{}
	}
	return r.obtain(ctx, request{ResourceType: "Document"}, res)
}

// turnPage follows a pager's form. If the page has had to go on without the answer, the tour ends, since the next form is to be sent from that answer.
func (r *reader) turnPage(c *control, f *form) {
	if f.Method != "post" {
		r.requests.follow(f.link())
		r.clicked(c, outcome{fruitful: true, spent: true})
		return
	}
	url, answer := r.post(f, func(url string) bool {
		return r.page.mayChange(post.Call{URL: url, Header: http.Header{"Origin": {f.Origin}}})
	})
	if r.awaitsForm = answer.toCome; answer.status == 0 || answer.status >= http.StatusBadRequest {
		if answer.status != 0 {
			r.requests.cut("a pager's form was answered with %d", answer.status)
		}
		r.passOver(c)
		return
	}
	r.hasNewText(c.frame)
	r.noteScripts()
	id := cmp.Or(c.frame.id, r.frame)
	r.requests.locked(func() { r.requests.clicking, r.requests.posted = false, &posted{id, answer} })
	do(r.tab, r.session, page.Navigate, page.NavigateParams{URL: url, FrameID: id, TransitionType: "form_submit"})
	r.await(r.idle)
	r.runLoaded()
	r.harvest()
	r.requests.takeGoal()
	r.awaitsForm = r.requests.awaitsFrame(id)
	shown := &frame{}
	for _, f := range r.currentFrames() {
		if f.id == id {
			shown = f
		}
	}
	isNew := r.hasNewText(shown)
	r.clicked(c, outcome{fruitful: isNew, spent: !isNew || c.rank != rankOnward})
	if id == r.frame {
		r.begin()
	} else {
		r.requests.beginClick(nil)
		r.take(r.look(), false)
	}
	c.done = c.done || !slices.Contains(r.present, c) // The new page has another control in its place.
}

// hasNewText reports whether a frame shows its text and links for the first time. The last page of a list may still offer a next one.
func (r *reader) hasNewText(f *frame) bool {
	var text string
	r.evaluateIn(f.context, "__fairshare.text()", &text)
	sum := crc32.ChecksumIEEE([]byte(text))
	isNew := !r.texts[sum]
	r.texts[sum] = true
	return isNew
}

// awaitsFrame reports whether the document to which a frame was last led is yet to be saved, as after a form's redirect.
func (r *requests) awaitsFrame(id cdp.FrameID) (awaits bool) {
	r.locked(func() {
		awaits = r.documents[id] != nil && r.documents[id].missed
	})
	return awaits
}
