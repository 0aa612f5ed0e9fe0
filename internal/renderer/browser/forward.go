package browser

// This file judges a page that goes elsewhere by itself. That is how a site moves, but also how an
// advertisement takes a reader away, and how a session ends.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A page that leaves within unreadTime of its clock is not meant to be read.
const unreadTime = 2 * time.Second

// noteForward needs r.mu.
func (r *requests) noteForward(url string) {
	if own, _ := crawl.SplitRoute(r.page.URL); url != own && r.found.Forward == "" {
		r.found.Forward, r.found.Misled, r.leftLate = url, r.lacks, r.ran >= unreadTime
	}
}

// judgeForward doubts a page that was there to be read, and that links to more of its own site but not to the one it leaves for.
func (t *tab) judgeForward() {
	r, goal := t.requests, ""
	r.locked(func() {
		if r.leftLate {
			goal = r.found.Forward
		}
	})
	if goal == "" {
		return
	}
	var hosts [maxURLs]string
	t.evaluate("__fairshare.linkedHosts()", &hosts)
	linksTo := func(url string) bool {
		site := crawl.RegisteredDomain(weburl.Host(url))
		return slices.ContainsFunc(hosts[:], func(host string) bool { return host != "" && crawl.RegisteredDomain(host) == site })
	}
	if linksTo(t.page.URL) && !linksTo(goal) {
		r.locked(func() { r.found.Misled = true })
	}
}
