package browser

// This file puts what a click has asked for to the test that doubts.go sets.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/chromedp/cdproto/fetch"
	"github.com/harborlight/fairshare/internal/crawl"
)

// settleWants judges what a click has made the page miss. It reports whether there was any, and whether the page has used a decoy.
func (r *reader) settleWants(c *control, p purpose) (waits, misled bool) {
	// A page may first report a click, and only then fetch what it is to show.
	for range patience {
		wants := slices.DeleteFunc(r.requests.takeWants(), func(w want) bool {
			isPage := c.followed && w.Name() == c.Link // The crawl fetches that in its turn.
			if isPage {
				r.requests.forget(w)
			}
			return isPage
		})
		if len(wants) == 0 {
			break
		}
		waits = waits || slices.ContainsFunc(wants, func(w want) bool { return !w.isLeaf() })
		marks := r.sendDecoys(wants, c, p)
		from := r.url
		if r.locate(); p == unknown && r.url != from {
			p = showsContent
		}
		for _, w := range wants {
			used := r.useOf(w, marks[w.RequestID])
			if c.onlyReports(w.URL, used) { // What the page asks for next does not come of the decoy.
				used = ignored
			}
			misled = misled || used != ignored && w.isCall()
			least, ok := r.requests.proofOf(w, c, p)
			r.requests.rule(w, ok && used.reaches(least) && (least == ignored || !w.isCall() || !r.isReceipt(c, w.URL, used, least)))
		}
		if len(marks) > 0 && (misled || p != showsContent) {
			r.requests.forget(r.requests.takeWants()...)
			break
		}
	}
	return waits, misled
}

func (r *reader) sendDecoys(wants []want, c *control, p purpose) map[fetch.RequestID]string {
	marks := map[fetch.RequestID]string{}
	for _, w := range wants {
		if least, ok := r.requests.proofOf(w, c, p); !ok || least == ignored || !w.isCall() {
			continue
		}
		r.decoys++
		mark := fmt.Sprint(decoyMark, r.decoys, "x")
		marks[w.RequestID] = mark
		r.evaluateIn(c.frame.context, "__fairshare.expectDecoys()", nil)
		r.requests.decoy(r.ctx, r.tools, w.request, mark)
	}
	if len(marks) > 0 {
		r.run(stepTime, stepTime)
	}
	return marks
}

func (r *reader) useOf(w want, mark string) (most use) {
	most = r.requests.useSeen(w.request, mark)
	for _, f := range r.frames {
		var used use
		if mark != "" {
			r.evaluateIn(f.context, fmt.Sprintf("__fairshare.use(%q)", mark), &used)
		} else if !file.MatchString(w.URL) {
			r.evaluateIn(f.context, fmt.Sprintf("__fairshare.shows(%q) ? %q : ''", w.request.Request.URL, shown), &used)
		}
		if !most.reaches(used) {
			most = used
		}
	}
	return most
}

// isReceipt reports whether an answer has only changed a count, has taken the place of a choice, or may be a word of thanks.
func (r *reader) isReceipt(c *control, url string, used, least use) (usedUp bool) {
	if c.Opens || c.Selects || c.followed {
		return false
	}
	isChoice := c.Peers > 1 && len(words(c.Label)) > 0 // A pager has numbers.
	onlySaysMore := used == taken && c.rank == rankOnward && c.Peers <= 1 && !senseOfURL(url).has(paging|onward) && !routerData.MatchString(url)
	if onlySaysMore || !c.Overlaid && least == shown && (isChoice || used == pasted && c.Peers <= 1) {
		r.evaluateIn(c.frame.context, fmt.Sprintf("__fairshare.usedUp(%t)", isChoice), &usedUp)
	}
	isNamedChoice := c.Peers > 1 && len([]rune(c.Label)) > 1 // Stars have a digit at most.
	return usedUp || used == counted || used == quoted && least == shown && !isNamedChoice && !strings.HasSuffix(url, ".json")
}

// onlyReports is true if a request tells the site what a reader has answered to a notice.
func (c *control) onlyReports(url string, used use) bool {
	program := path(url)
	isNamedSo := codeWords.senseOf(program[strings.LastIndex(strings.TrimSuffix(program, "/"), "/"):]).has(privacy | assent)
	return c.rank <= rankConsent && (used == taken && c.Overlaid || (used == taken || used == wasRead) && isNamedSo && !crawl.IsNamedLikeAFile(url))
}
