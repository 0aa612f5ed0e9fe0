package browser

// This file looks into all of a page's frames, also those of other sites.

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/runtime"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxFrames bounds those that are searched for links, and maxClickedFrames those whose controls are clicked.
const maxFrames, maxClickedFrames = 100, 20

type frame struct {
	context  runtime.ExecutionContextID // zero for the page's own
	id       cdp.FrameID                // likewise
	origin   string
	controls map[int]*control
	present  []int
}

// innerFrames asks the browser for up to one more than maxFrames. To be told of them is also to be told all that the page logs.
func (t *tab) innerFrames() (frames []*frame) {
	if t.navigations.Load() == 0 {
		return nil
	}
	do(t, t.session, runtime.DiscardConsoleEntries, cdp.Empty{})
	do(t, t.session, runtime.Enable, cdp.Empty{})
	do(t, t.session, runtime.Disable, cdp.Empty{})
	t.mu.Lock()
	defer t.mu.Unlock()
	frames, t.announced = t.announced, nil
	return frames
}

// currentFrames is innerFrames, but asks the browser only when there may be new ones.
func (t *tab) currentFrames() []*frame {
	if navigations := t.navigations.Load(); navigations != t.innerAsOf {
		t.inner, t.innerAsOf = t.innerFrames(), navigations
	}
	return t.inner
}

// harvest keeps the page as it now is. Each frame that its parent cannot read is asked itself.
func (t *tab) harvest() {
	room := 1 + maxFrames
	for _, f := range append([]*frame{{}}, t.innerFrames()...) {
		var documents [2 + maxFrames]*document // The page can forge the answer, so its length must not decide what we allocate.
		t.evaluateIn(f.context, "__fairshare.documents()", &documents)
		for i, doc := range documents {
			if doc == nil {
				continue
			} else if room--; room < 0 {
				t.requests.cut("it has more than %d frames", maxFrames)
				return
			}
			doc.foreign, doc.isUnreadPage, t.documents = f.context != 0, f.context == 0 && i == 0, append(t.documents, doc)
		}
	}
}

// keep adds to what is searched for links.
func (t *tab) keep(documents []*document) { t.documents = append(t.documents, documents...) }

// listFrames asks for the frames only when there may be new ones.
func (r *reader) listFrames() {
	navigations := r.navigations.Load()
	if navigations == r.listed {
		return
	}
	r.listed = navigations
	frames := []*frame{r.frames[0]}
	for _, f := range r.innerFrames() {
		if i := slices.IndexFunc(r.frames, func(old *frame) bool { return old.context == f.context }); i >= 0 {
			f = r.frames[i]
		}
		if len(frames) <= maxClickedFrames {
			frames = append(frames, f)
			continue
		}
		hasControls := false
		r.evaluateIn(f.context, "__fairshare.controls().fresh?.some((c) => !c.link)", &hasControls)
		r.requests.leaveUnclicked(hasControls)
	}
	r.frames = frames
}

func (t *tab) announce(event []byte) {
	var created struct {
		Context struct {
			ID      runtime.ExecutionContextID
			Origin  string
			AuxData struct{ FrameID cdp.FrameID }
		}
	}
	json.Unmarshal(event, &created)
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := created.Context; c.AuxData.FrameID != t.frame && len(t.announced) <= maxFrames {
		t.announced = append(t.announced, &frame{context: c.ID, id: c.AuxData.FrameID, origin: c.Origin})
	}
}

// A sight is a control that a frame has not shown before.
type sight struct {
	description
	frame *frame
}

func (r *reader) look() (seen []sight) {
	r.listFrames()
	for _, f := range r.frames {
		var found struct { // The page can forge the answer, so its length must not decide what we allocate.
			Same    bool
			More    bool // It has buttons beyond these.
			Fresh   [maxControls]*description
			Present [maxControls + 1]int
		}
		if r.evaluateIn(f.context, "__fairshare.controls()", &found); found.Same {
			continue
		}
		r.requests.leaveUnclicked(found.More)
		f.present = found.Present[:max(0, slices.Index(found.Present[:], 0))]
		for _, d := range found.Fresh {
			if d != nil && !strings.Contains(d.Key, decoyMark) {
				d.Key, d.Family, d.Overlaid = f.origin+d.Key, f.origin+d.Family, d.Overlaid || f.context != 0 && labelWords.senseOf(d.Notice).has(privacy)
				seen = append(seen, sight{*d, f})
			}
		}
	}
	return seen
}

func (r *reader) isNewLink(s sight) bool { return s.Link != "" && r.byKey[s.Key] == nil }

// take adds sights to the tour. Those that a decoy has made are not clicked.
func (r *reader) take(seen []sight, madeUp bool) {
	for _, s := range seen {
		// A long list's links must leave room for its pager.
		if n := len(r.all); r.byKey[s.Key] == nil && n >= 2*maxControls && (s.Link != "" || n >= r.requests.list.bound(2*maxControls, batchControls)) {
			continue
		}
		c, isNew := r.meet(s.description)
		if s.frame.controls == nil {
			s.frame.controls = map[int]*control{}
		}
		s.frame.controls[s.Number], c.frame = c, s.frame
		if isNew && (madeUp || c.Fills && c.rank != rankAssent && !c.turnsPage() || c.Link != "" && !r.mayPress(c)) {
			c.done = true
		}
	}
	r.present = nil
	for _, f := range r.frames {
		for _, number := range f.present {
			if c := f.controls[number]; c != nil {
				r.present = append(r.present, c)
			}
		}
	}
}

// mayPress keeps a router from fetching the data of pages that are not the crawl's.
func (r *reader) mayPress(link *control) bool {
	url, err := weburl.Normalize(link.Link)
	here, _ := weburl.Normalize(r.url)
	if !link.Nofollow || !r.page.ObeyNofollow {
		r.requests.followRoute(link.Link)
	}
	if err != nil || url == here {
		return false
	}
	link.Link = url
	link.followed = weburl.Origin(url) == weburl.Origin(here) && !(link.Nofollow && r.page.ObeyNofollow) && r.page.Takes(url, crawl.HopLink)
	if link.followed {
		return r.requests.notes.recall(link.routedKey()) == ""
	}
	return path(url) == path(here) || link.rank != rankLink || file.MatchString(url) || link.frame.context != 0 && weburl.Origin(url) == link.frame.origin
}

// effects is what the page has changed since the last call.
type effects struct {
	documents []*document // only their new parts
	changed   bool
	shows     bool // a text that it has not shown before
	gone      bool // the control that was pressed
}

func (r *reader) effects(pressed *control) (all effects) {
	for _, f := range r.frames {
		var effect struct {
			URL, Base, HTML      string
			Gone, Changed, Shows bool
		}
		if r.evaluateIn(f.context, "__fairshare.effect()", &effect); f.context == 0 {
			r.url = cmp.Or(withoutAnchor(effect.URL), r.url)
		}
		all.changed, all.shows = all.changed || effect.Changed, all.shows || effect.Shows
		if all.gone = all.gone || effect.Gone && f == pressed.frame; effect.HTML != "" {
			all.documents = append(all.documents, &document{URL: effect.Base, HTML: effect.HTML})
		}
	}
	return all
}
