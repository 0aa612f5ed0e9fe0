package browser

// A site's pages share their links and menus. This file spares a page what the crawl's other pages have tried.
// Only a click that cannot depend on the page is spared. A button for comments is pressed on every page, however often it has shown none.

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/harborlight/fairshare/internal/crawl/lessons"
)

// dullPages is on how many pages a menu's button must have found nothing.
const dullPages = 3

// A notebook has the lessons that a render was given, and those that it has learnt or used. It is safe for concurrent use.
type notebook struct {
	given lessons.Set

	mu         sync.Mutex
	learnt     lessons.Set
	prefetches map[string]uint64 // see Result.Prefetches
}

// recall returns the lesson about a subject, or "".
func (n *notebook) recall(key uint64) string {
	if value := n.given[key]; value != "" {
		return n.learn(key, value)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.learnt[key]
}

// learn returns the lesson that stands, which is the first.
func (n *notebook) learn(key uint64, value string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if first, ok := n.learnt[key]; ok {
		return first
	} else if n.learnt == nil {
		n.learnt = lessons.Set{}
	}
	if len(n.learnt) < lessons.Max {
		n.learnt[key] = value
	}
	return value
}

// routedKey is the subject "a router has taken this link, and the crawl has been told what the router needs for that".
// The link's attributes are part of it, since they may tell a script what to load for this page.
func (c *control) routedKey() uint64 { return lessons.Key("routed", c.Link, c.Names) }

// menuKey is the subject "this button has found nothing on so many pages". With zero pages it is "it has found something".
func (c *control) menuKey(pages int) uint64 {
	return lessons.Key("menu", strconv.Itoa(pages), c.Key, c.Names)
}

// knows reports whether a control has been tried enough, on this page or on others.
func (n *notebook) knows(c *control) bool {
	switch {
	case c.clicks > 0 || c.done: // It is on the way to another control.
		return false
	case c.followed:
		return n.recall(c.routedKey()) != ""
	}
	return c.Unfolds && c.via == nil && n.recall(c.menuKey(dullPages)) != "" && n.recall(c.menuKey(0)) == ""
}

// learnOfMenus takes a tour that has gone to its end.
func (n *notebook) learnOfMenus(controls []*control) {
	for _, c := range controls {
		if c.via != nil {
			c.via.stirred = true
		}
	}
	for _, c := range controls {
		if !c.Unfolds || c.clicks == 0 {
			continue
		}
		pages := 0
		if !c.stirred {
			for pages = 1; pages < dullPages && n.given[c.menuKey(pages)] != ""; {
				pages++
			}
		}
		n.learn(c.menuKey(pages), "1")
	}
}

// prefetchHash is the part of a Next.js prefetch's URL that differs with the page that asks. It only keeps caches apart.
var prefetchHash = regexp.MustCompile(`^(.*[?&]_rsc=)([\w-]{1,24})$`)

// firstPrefetch returns the URL by which the crawl has first prefetched the same part of the same route. Replay finds that by its path.
func (n *notebook) firstPrefetch(q request, url string) string {
	if !strings.Contains(url, "_rsc=") {
		return url
	}
	parts, header := prefetchHash.FindStringSubmatch(url), q.header()
	if parts == nil || header.Get("Next-Router-Prefetch") == "" {
		return url
	}
	key := lessons.Key("prefetch", parts[1], header.Get("Next-Router-Prefetch"), header.Get("Next-Router-Segment-Prefetch"))
	if first := n.recall(key); first != "" {
		return parts[1] + first
	}
	url = parts[1] + n.learn(key, parts[2])
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.prefetches == nil {
		n.prefetches = map[string]uint64{}
	}
	if n.learnt[key] != "" {
		n.prefetches[url] = key
	}
	return url
}

// isRoutersFile reports whether an address is the file in which a static export of Next.js keeps the data of a link's page.
// The router goes there if its request for that file has failed.
func (c *control) isRoutersFile(address string) bool {
	page := path(c.Link)
	return c.Link != "" && slices.Contains([]string{page + "index.txt", page + ".txt"}, path(address))
}
