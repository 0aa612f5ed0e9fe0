package partition

// This file chooses which pages are rendered, and in which order. A render costs as much as several
// hundred fetches, and most pages' scripts load nothing that those of their like have not.
//
// A common script may still load something for a few pages of a class only: those that have the element which it
// looks for. So each name that a class's scripts have looked for is sampled too, among the pages that have it.
//
// Nothing here is committed. A new holder only renders a few pages more.

import (
	"strings"
	"time"
	"unicode"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A class is closed once closeAfter pages in a row have found nothing. Then one in sampleEvery is still rendered.
	closeAfter  = 3
	sampleEvery = 50

	// maxRemembered bounds a crawl's routes, and its classes that have no pages.
	maxRemembered = 10_000
	// maxSought bounds the names that all its classes have noted, to about half a megabyte.
	maxSought = 5 * maxRemembered
)

// A class is the pages of one section of a site whose scripts are alike. Their routes with a query make another.
type class struct {
	sought map[uint16]int8 // by each of the names: its pages in a row that have found nothing. It is nil until a page has been rendered

	queue []*wire.RenderPage
	open  int // but for those that have stepped aside
	// spare is how many may be open beside the first. It grows only as pages prove worth rendering,
	// and the first goes alone because the others would stop at the same misses.
	spare     int
	fruitless int
	unwanted  int
	skipped   int64  // since a page last found something
	example   string // of those
}

type classes struct {
	byKey        map[uint64]*class
	turns        []*class // those with a queue
	exampleBytes int
	names        int // in their sought
}

func (r *renders) classOf(page *wire.RenderPage) *class {
	key := digest(section(page.Url)) ^ page.Scripts
	if _, route := crawl.SplitRoute(page.Url); strings.Contains(route, "?") {
		key++
	}
	if r.byKey[key] == nil {
		if r.byKey == nil {
			r.byKey = map[uint64]*class{}
		} else if len(r.byKey) > len(r.turns)+r.bound(maxRemembered) || r.exampleBytes > r.bound(maxAwaitingBytes) {
			r.forgetIdleClasses()
		}
		r.byKey[key] = &class{}
	}
	return r.byKey[key]
}

func (cs *classes) forgetIdleClasses() {
	for key, c := range cs.byKey {
		if c.open+len(c.queue) == 0 {
			cs.exampleBytes -= len(c.example)
			delete(cs.byKey, key)
		}
	}
}

// section is a page's host and first folder, without digits. Menu pages come first in any crawl,
// and must not speak for the articles. An address such as /title/ has no folder, and /object.php?id=7 has one.
func section(url string) string {
	document, _ := crawl.SplitRoute(url)
	path, query, _ := strings.Cut(strings.TrimPrefix(weburl.RequestURI(document), "/"), "?")
	folder, rest, _ := strings.Cut(path, "/")
	if query == "" && (rest == "" || strings.HasPrefix(rest, "index.")) {
		return weburl.Host(url)
	}
	return weburl.Host(url) + "/" + strings.Join(strings.FieldsFunc(folder, unicode.IsDigit), "")
}

func (r *renders) enqueue(page *wire.RenderPage) {
	c := r.classOf(page)
	if len(c.queue) == 0 {
		r.turns = append(r.turns, c)
	}
	c.queue = append(c.queue, page)
}

// certain reports whether a page is rendered whatever its class has shown. A route is,
// unless it has a query: most of those only name a heading of another route.
func (p *Partition) certain(page *wire.RenderPage) bool {
	_, route := crawl.SplitRoute(page.Url)
	return p.spec.Render == crawl.RenderAll || page.Blank || page.Scripts == 0 || route != "" && !strings.Contains(route, "?")
}

func (p *Partition) wanted(page *wire.RenderPage) bool {
	c := p.renders.classOf(page)
	return p.certain(page) || page.Rounds > 0 || c.fruitless < closeAfter || c.seeks(page)
}

// seeks reports whether a page has a name that the class's scripts look for, and that may yet lead to something.
func (c *class) seeks(page *wire.RenderPage) bool {
	for name := range crawl.Names(page.Names).All() {
		if fruitless, ok := c.sought[name]; ok && fruitless < closeAfter {
			return true
		}
	}
	return false
}

// namesToKeep saves a waiting page's memory, once it is known which of its names matter.
func (p *Partition) namesToKeep(page *wire.RenderPage) (kept crawl.Names) {
	sought := p.renders.classOf(page).sought
	for name := range crawl.Names(page.Names).All() {
		if _, ok := sought[name]; (ok || sought == nil) && p.spec.Render == crawl.RenderAuto {
			kept = kept.With(name)
		}
	}
	return kept
}

// noteSought takes the names that a page's scripts looked for in its last round. If there are too many, all classes begin again.
func (r *renders) noteSought(page *wire.RenderPage, names crawl.Names) {
	if r.names > r.bound(maxSought) {
		r.names = 0
		for _, c := range r.byKey {
			c.sought, c.fruitless = nil, 0
		}
	}
	c := r.classOf(page)
	for name := range names.All() {
		if c.sought == nil {
			c.sought = map[uint16]int8{}
		}
		if _, ok := c.sought[name]; !ok {
			c.sought[name], r.names = 0, r.names+1
		}
	}
}

// sample counts a page that is not wanted, and reports whether the class gets another chance with it.
func (cs *classes) sample(c *class, page *wire.RenderPage) bool {
	if c.unwanted++; c.unwanted%sampleEvery == 0 {
		c.fruitless = closeAfter - 1
		return true
	}
	cs.exampleBytes += len(page.Url) - len(c.example)
	c.skipped, c.example = c.skipped+1, page.Url
	return false
}

// openPages lets the classes take turns, for as long as there is room.
func (p *Partition) openPages(now time.Time) {
	r := &p.renders
	for passed := 0; passed < len(r.turns) && len(r.open) < maxOpenPages; {
		c := r.turns[0]
		r.turns = r.turns[1:]
		if c.open > c.spare {
			passed++
		} else {
			page := c.queue[0]
			c.queue[0], c.queue = nil, c.queue[1:]
			if p.wanted(page) || r.sample(c, page) {
				r.open, c.open = append(r.open, &openPage{RenderPage: page, since: now}), c.open+1
			} else {
				p.removePage(page)
			}
		}
		if len(c.queue) > 0 {
			r.turns = append(r.turns, c)
		}
	}
}

// stepAside lets a page's class go on without it, because it is finished or may not be for a long time.
func (r *renders) stepAside(o *openPage) {
	if !o.aside {
		o.aside = true
		r.classOf(o.RenderPage).open--
	}
}

// judge counts a page that has had its last round.
func (p *Partition) judge(page *wire.RenderPage) {
	c := p.renders.classOf(page)
	c.spare, c.fruitless = c.spare+1, c.fruitless+1
	if page.Found {
		if c.skipped > 0 && !c.seeks(page) { // Those may have needed a browser just as much.
			p.warn(crawl.WarnNotRendered, c.skipped, c.example)
		}
		c.fruitless, c.skipped = 0, 0
	} else if !p.certain(page) {
		c.spare = 0
	}
	for name := range crawl.Names(page.Names).All() {
		if fruitless, ok := c.sought[name]; ok && page.Found {
			c.sought[name] = 0
		} else if ok {
			c.sought[name] = min(fruitless+1, closeAfter)
		}
	}
}
