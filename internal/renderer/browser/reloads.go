package browser

// This file loads a page again with what it has stored, as a visitor's browser does.

import (
	"github.com/chromedp/cdproto/page"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const maxOwnReloads = 3

const keptReloading = "it kept reloading"

// comeBack follows a page that reloads itself, or that tried to leave before it was parsed, perhaps for a notice that
// each visitor gets once. It goes on while the page stores something new, and so may act otherwise.
func (t *tab) comeBack() {
	own, _ := crawl.SplitRoute(t.page.URL)
	for reloads, stored := 0, ""; ; reloads++ {
		goal := t.requests.takeGoal()
		if goal == "" {
			return
		}
		var visit struct {
			URL, Stored string
			Parsed      bool
		}
		t.evaluate("__fairshare.visit()", &visit)
		here, _ := weburl.Normalize(visit.URL)
		if here != own || goal != own && visit.Parsed {
			return
		}
		mayDiffer := visit.Stored != stored || goal == own && reloads == 0
		if !mayDiffer || reloads == maxOwnReloads || !t.mayGoOn() {
			t.keepsReloading = goal == own
			if mayDiffer || goal == own && !visit.Parsed {
				t.requests.cut(keptReloading)
			}
			return
		}
		stored = visit.Stored
		t.harvest()
		t.loadAgain()
	}
}

func (t *tab) loadAgain() {
	t.noteScripts()
	t.requests.expectPage()
	do(t, t.session, page.Reload, page.ReloadParams{})
	t.await(t.idle)
	t.runLoaded()
}

func (r *requests) takeGoal() (url string) {
	r.locked(func() { url, r.lastGoal = r.lastGoal, "" })
	return url
}
