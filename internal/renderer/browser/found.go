package browser

// This file collects the links of what a page has shown.

import (
	"context"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/novelty"
)

// A document is the page or one of its frames, as page.js describes it.
type document struct {
	URL, HTML string
	Routes    [maxURLs]string // Decoding drops what an array has no room for.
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
	for _, doc := range documents {
		base, err := weburl.Normalize(doc.URL)
		if err != nil {
			continue
		}
		summary := finder.Find(links.Document{
			URL: base, ContentType: "text/html; charset=utf-8", Body: []byte(doc.HTML), ObeyNofollow: r.page.ObeyNofollow, Proceed: func() bool { return room > 0 && ctx.Err() == nil },
			Reader: &sketcher,
		}, func(url []byte, hop crawl.Hop) {
			if room -= len(url); room < 0 {
				return
			}
			sketcher.Link(url, hop)
			// What the page has requested is saved or missed already, perhaps with another time in its URL.
			if hop == crawl.HopLink || r.resources[r.page.key(string(url))] == nil && !urlwords.IsBeacon(url) {
				r.link(string(url), hop)
			}
		})
		if summary.Withheld == 0 {
			for _, route := range doc.Routes[:] {
				r.route(route)
			}
		}
	}
}

// need notes scripts that the page has loaded, perhaps from its window's cache.
func (r *requests) need(scripts []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, script := range scripts {
		if url, err := weburl.Normalize(script); err == nil && len(url) <= crawl.MaxURLBytes && r.resources[r.page.key(url)] == nil {
			r.found.Needed = append(r.found.Needed, url)
		}
	}
}

func (r *requests) link(url string, hop crawl.Hop) {
	if link := (Link{url, hop}); !r.linked[link] && !strings.Contains(url, decoyMark) && len(r.linked) < 5*maxURLs {
		r.linked[link], r.found.Links = true, append(r.found.Links, link)
	}
}

func (r *requests) route(raw string) {
	_, fragment, _ := strings.Cut(raw, "#")
	if strings.IndexAny(fragment, "/!") != 0 || strings.Contains(raw, decoyMark) {
		return
	}
	url, err := weburl.Normalize(raw)
	url += "#" + fragment
	if err == nil && url != r.page.URL && !r.routes[url] && len(r.routes) < maxURLs {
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
