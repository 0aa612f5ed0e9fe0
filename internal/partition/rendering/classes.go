package rendering

// This file chooses which pages are rendered, and in which order. A render costs as much as several
// hundred fetches, and most pages' scripts load nothing that those of their like have not.
//
// A common script may still load something for a few pages of a class only: those that have the element which it
// looks for. So each name that a class's scripts have looked for is sampled too, among the pages that have it.
// So is each value of a data attribute that they have read.
//
// No likeness proves that a page loads nothing. So a crawl samples only once it has run SampleAfter pages, and warns of every page
// that it passes over. Classes are not committed, so a new holder renders a few pages more.

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// SampleAfter is how many pages a crawl runs before it passes any over. Each part of a divided crawl counts its own.
	SampleAfter = 500
	// A class is closed once CloseAfter pages in a row have found nothing. Then one in SampleEvery is still rendered.
	CloseAfter  = 3
	SampleEvery = 50
	// fewLoads is how many different sets of data a class's pages may take turns in loading, and still count as alike.
	fewLoads = 4
	// maxValues is how many values of a data attribute are sampled. One that has more is a name, and no choice.
	maxValues = 16

	// maxRemembered bounds a crawl's routes, and its classes that have no pages.
	maxRemembered = 10_000
	// maxSought bounds the names that all its classes have noted, to about half a megabyte.
	maxSought = 5 * maxRemembered
)

// A class is the pages of one section of a site whose scripts are alike. Their routes with a query make another.
type class struct {
	sought map[uint16]int8            // by each of the names: its pages in a row that have found nothing. It is nil until a page has been rendered
	values map[uint16]map[uint16]int8 // likewise, by each of those that is a data attribute, and by its value
	given  givenValues

	queue []*wire.RenderPage
	open  int // but for those that have stepped aside
	// spare is how many may be open beside the first. It grows only as pages prove worth rendering,
	// and the first goes alone because the others would stop at the same misses.
	spare     int
	fruitless int
	unwanted  int

	advertises bool // Its pages call advertising servers, so a seed among them is rendered for its advertising.

	loaded [fewLoads]uint64 // the latest different RenderReply.Loaded of its pages
}

type classes struct {
	byKey map[uint64]*class
	turns []*class // those with a queue
	names int      // in their sought
}

func (q *Queue) classOf(page *wire.RenderPage) *class {
	key := digest(section(page.Url)) ^ page.Scripts
	if _, route := crawl.SplitRoute(page.Url); strings.Contains(route, "?") {
		key++
	}
	if q.byKey[key] == nil {
		if q.byKey == nil {
			q.byKey = map[uint64]*class{}
		} else if len(q.byKey) > len(q.turns)+q.bound(maxRemembered) {
			q.forgetIdleClasses()
		}
		q.byKey[key] = &class{}
	}
	return q.byKey[key]
}

func (cs *classes) forgetIdleClasses() {
	for key, c := range cs.byKey {
		if c.open+len(c.queue) == 0 {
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

func (q *Queue) enqueue(page *wire.RenderPage) {
	c := q.classOf(page)
	if len(c.queue) == 0 {
		q.turns = append(q.turns, c)
	}
	c.queue = append(c.queue, page)
}

func (q *Queue) enqueueFirst(page *wire.RenderPage) {
	c := q.classOf(page)
	if len(c.queue) == 0 {
		q.turns = slices.Insert(q.turns, 0, c)
	}
	c.queue = slices.Insert(c.queue, 0, page)
}

// certain reports whether a page is rendered whatever its class has shown. A route is,
// unless it has a query: most of those only name a heading of another route.
func (q *Queue) certain(page *wire.RenderPage) bool {
	_, route := crawl.SplitRoute(page.Url)
	if q.crawl.Spec().Render == crawl.RenderAll || q.run < q.crawl.SampleAfter() {
		return true
	}
	return page.Blank || page.AsksConsent || page.Scripts == 0 || crawl.NamesWayBack(page.Url, TurnedAway(page)) || route != "" && !strings.Contains(route, "?")
}

func (q *Queue) wanted(page *wire.RenderPage) bool {
	return q.wantedIn(q.classOf(page), page)
}

func (q *Queue) wantedIn(c *class, page *wire.RenderPage) bool {
	return page.Steps > 0 || c.fruitless < CloseAfter || q.certain(page) || c.seeks(page) || c.given.wants(page.Names) || c.advertises && Document(page).IsSeed()
}

// seeks reports whether a page has a name that the class's scripts look for, and that may yet lead to something.
func (c *class) seeks(page *wire.RenderPage) bool {
	for name := range crawl.Names(page.Names).All() {
		if fruitless, ok := c.sought[name]; ok && fruitless < CloseAfter {
			return true
		}
	}
	for name, value := range crawl.Names(page.Names).Pairs() {
		if c.samples(name, value) && c.values[name][value] < CloseAfter {
			return true
		}
	}
	return false
}

// samples reports whether the pages that have a data attribute with a value are sampled apart.
func (c *class) samples(name, value uint16) bool {
	_, isRead := c.sought[name]
	_, isKnown := c.values[name][value]
	return isRead && (isKnown || len(c.values[name]) < maxValues)
}

// namesToKeep saves a waiting page's memory, once it is known which of its names matter.
func (q *Queue) namesToKeep(page *wire.RenderPage) (kept crawl.Names) {
	c := q.classOf(page)
	sought := c.sought
	matters := func(name uint16) bool {
		_, ok := sought[name]
		return (ok || sought == nil) && q.crawl.Spec().Render == crawl.RenderAuto
	}
	for name := range crawl.Names(page.Names).All() {
		if matters(name) {
			kept = kept.With(name)
		}
	}
	for name, value := range crawl.Names(page.Names).Pairs() {
		if matters(name) {
			kept = kept.WithPair(name, value)
		}
	}
	for name, value := range crawl.Names(page.Names).Given() {
		if c.given.isOpen(name, value) && q.crawl.Spec().Render == crawl.RenderAuto {
			kept = kept.WithGiven(name, value)
		}
	}
	return kept
}

// noteSought takes the names that a page's scripts looked for in its last load. If there are too many, all classes begin again.
func (q *Queue) noteSought(page *wire.RenderPage, names crawl.Names) {
	if q.names > q.bound(maxSought) {
		q.names = 0
		for _, c := range q.byKey {
			c.sought, c.values, c.given, c.fruitless = nil, nil, nil, 0
		}
	}
	c := q.classOf(page)
	for name := range names.All() {
		q.noteName(c, name)
	}
}

func (cs *classes) noteName(c *class, name uint16) {
	if c.sought == nil {
		c.sought, c.values = map[uint16]int8{}, map[uint16]map[uint16]int8{}
	}
	if _, ok := c.sought[name]; !ok {
		c.sought[name], cs.names = 0, cs.names+1
	}
}

// valuesOf returns c.values[name], which it makes if need be.
func (cs *classes) valuesOf(c *class, name uint16) map[uint16]int8 {
	if cs.noteName(c, name); c.values[name] == nil {
		c.values[name], cs.names = map[uint16]int8{}, cs.names+maxValues
	}
	return c.values[name]
}

// sample counts a page that is not wanted, and reports whether the class gets another chance with it.
func (q *Queue) sample(c *class, page *wire.RenderPage) bool {
	if c.unwanted++; c.unwanted%SampleEvery == 0 {
		c.fruitless = CloseAfter - 1
		return true
	}
	q.crawl.PassOver(Address(page))
	return false
}

// openPages lets the classes take turns, for as long as there is room.
func (q *Queue) openPages(now time.Time) {
	for passed := 0; passed < len(q.turns) && len(q.open) < MaxOpenPages; {
		c := q.turns[0]
		q.turns = q.turns[1:]
		if c.open > c.spare {
			passed++
		} else {
			page := c.queue[0]
			c.queue[0], c.queue = nil, c.queue[1:]
			if q.wanted(page) || q.sample(c, page) {
				q.open, c.open = append(q.open, &openPage{RenderPage: page, since: now}), c.open+1
			} else {
				delete(q.tried, digest(page.Url))
				q.removePage(page)
			}
		}
		if len(c.queue) > 0 {
			q.turns = append(q.turns, c)
		}
	}
}

// stepAside lets a page's class go on without it, because it is finished or may not be for a long time.
func (q *Queue) stepAside(o *openPage) {
	if !o.aside {
		o.aside = true
		q.classOf(o.RenderPage).open--
	}
}

// isOwnLoad reports whether a page's scripts have loaded other data than those of the class's latest pages.
// The crawl may have had that data already, since a front page often shows the first items of a catalogue.
func (c *class) isOwnLoad(loaded uint64) bool {
	if loaded == 0 || slices.Contains(c.loaded[:], loaded) {
		return false
	}
	copy(c.loaded[1:], c.loaded[:])
	c.loaded[0] = loaded
	return c.loaded[1] != 0
}

// judge counts a page that has had its last load.
func (q *Queue) judge(page *wire.RenderPage, loaded uint64) {
	c := q.classOf(page)
	if c.isOwnLoad(loaded) {
		page.Found = true
	}
	q.run++
	c.spare, c.fruitless = c.spare+1, c.fruitless+1
	if page.Found {
		c.fruitless = 0
	} else if !q.certain(page) {
		c.spare = 0
	}
	q.judgeGiven(c, page.Names, page.Found)
	for name := range crawl.Names(page.Names).All() {
		if fruitless, ok := c.sought[name]; ok && page.Found {
			c.sought[name] = 0
		} else if ok {
			c.sought[name] = min(fruitless+1, CloseAfter)
		}
	}
	for name, value := range crawl.Names(page.Names).Pairs() {
		if !c.samples(name, value) {
			continue
		}
		values := q.valuesOf(c, name)
		if values[value] = min(values[value]+1, CloseAfter); page.Found {
			values[value] = 0
		}
	}
}

// bound returns what is left of a bound on what is known of classes. A crawl that forgets some only renders more pages.
func (q *Queue) bound(most int) int {
	if q.overBudget {
		return most / 32
	}
	return most
}
