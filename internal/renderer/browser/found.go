package browser

// This file collects the links of what a page has shown.

import (
	"context"
	"fmt"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/novelty"
)

// A document is the page or one of its frames, as page.js describes it.
type document struct {
	URL, HTML string
	Charset   string
	Routes    *[maxURLs + 1]string // Decoding drops what an array has no room for.
	foreign   bool                 // It lies in a frame of another origin, and so says nothing of how new the page is.

	isUnreadPage bool // It is no frame, and its text has yet to be taken.
}

func (r *requests) search(ctx context.Context, documents []*document, selectors string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var sought links.NameSet
	sought.Add([]byte(selectors))
	r.found.Sought = sought.Names
	var finder links.Finder
	var sketcher novelty.Sketcher
	document, _ := crawl.SplitRoute(r.page.URL)
	sketcher.Begin(document)
	defer func() { r.found.Sketch = sketcher.End(novelty.Outline{IsHTML: true}) }()
	room := maxHeardBytes // A long base makes a long URL of each short reference.
	var unsupported leftout.Tally
	defer func() { r.found.Unsupported = unsupported }()
	for _, doc := range documents {
		base, err := weburl.Normalize(doc.URL)
		if err != nil {
			continue
		}
		r.noteText(doc)
		source := links.Document{
			URL: base, ContentType: "text/html; charset=utf-8", QueriesIn: doc.Charset, Body: []byte(doc.HTML), ObeyNofollow: r.page.ObeyNofollow, Proceed: func() bool { return room >= 0 && ctx.Err() == nil },
		}
		if !doc.foreign {
			source.Reader = &sketcher
			source.Unsupported = func(host []byte) { unsupported.Count(host, string(crawl.SkipScheme), 1) }
		}
		summary := finder.Find(source, func(url []byte, hop crawl.Hop) {
			if room -= len(url); room < 0 {
				return
			}
			if finder.IsFrame() && r.page.framesSwitch(string(url)) {
				hop = crawl.HopLink
			}
			if !doc.foreign {
				sketcher.Link(url, hop)
				if hop == crawl.HopLink && len(r.linked) < MaxLinks && finder.CallsItFile(url) {
					if r.found.CalledFiles == nil {
						r.found.CalledFiles = map[string]bool{}
					}
					r.found.CalledFiles[r.page.Session.Hide(string(url))] = true
				}
			}
			if hop == crawl.HopLink && len(r.linked) < MaxLinks {
				r.found.Framed.note(r.page.Session.Hide(string(url)), base, doc.foreign)
			}
			// What the page has requested is saved or missed already, perhaps with another time in its URL.
			if hop == crawl.HopLink || !r.hasAsked(r.page.key(string(url))) && !urlwords.IsBeacon(url) {
				r.link(string(url), hop)
			}
		})
		if room < 0 || summary.CutShort {
			r.found.cut("it shows more than can be searched")
		}
		if summary.Withheld == 0 && doc.Routes != nil {
			for _, route := range doc.Routes {
				r.route(route)
			}
		}
	}
}

func (r *requests) noteStyles(styles []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, style := range styles {
		if url, err := weburl.Normalize(style); err == nil && len(url) <= crawl.MaxURLBytes && !r.hasAsked(r.page.key(url)) {
			r.found.Styles = append(r.found.Styles, url)
		}
	}
}

// need notes scripts that the page has loaded, perhaps from its window's cache.
func (r *requests) need(scripts []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, script := range scripts {
		if url, err := weburl.Normalize(script); err == nil && len(url) <= crawl.MaxURLBytes && !r.hasAsked(r.page.key(url)) {
			r.found.Needed = append(r.found.Needed, url)
		}
	}
}

// link notes a URL that the page shows. A site may have written a credential into it, so it gets its stand-ins here.
func (r *requests) link(url string, hop crawl.Hop) {
	switch link := (Link{r.page.Session.Hide(url), hop}); {
	case r.linked[link] || strings.Contains(url, decoyMark):
	case len(r.linked) == MaxLinks:
		r.found.cut("it has more than %d links", MaxLinks)
	default:
		r.linked[link], r.found.Links = true, append(r.found.Links, link)
	}
}

func (r *requests) route(raw string) {
	_, fragment, _ := strings.Cut(raw, "#")
	if strings.IndexAny(fragment, "/!") != 0 || strings.Contains(raw, decoyMark) {
		return
	}
	url, err := weburl.Normalize(raw)
	url = r.page.Session.Hide(url + "#" + fragment)
	switch {
	case err != nil || url == r.page.URL || r.routes[url]:
	case len(r.routes) == maxURLs:
		r.found.cut("it has more than %d routes", maxURLs)
	default:
		r.routes[url], r.found.Routes = true, append(r.found.Routes, url)
	}
}

// follow notes an address to which a click has led.
func (r *requests) follow(raw string) {
	r.followRoute(raw)
	r.mu.Lock()
	defer r.mu.Unlock()
	if url, err := weburl.Normalize(raw); err == nil {
		r.link(url, crawl.HopLink)
	}
}

func (r *requests) followRoute(raw string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.route(raw)
}

// cut is how every bound says that it has dropped something.
func (r *requests) cut(format string, args ...any) { r.locked(func() { r.found.cut(format, args...) }) }

func (r *Result) cut(format string, args ...any) {
	if r.Cut == "" {
		r.Cut = fmt.Sprintf(format, args...)
	}
}
