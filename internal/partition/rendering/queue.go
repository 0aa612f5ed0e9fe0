// Package rendering has one crawl's pages that await a render, from the step that saves one to the
// step that takes what its render found. They are committed like the frontier. A render only reads
// the archive, so one that is lost, or made twice, costs nothing but time.
//
// A page that lacks a file waits for it, in its browser if the renderer has room. The frontier cannot say whether a URL is done, but
// the archive can. So it is the renderer that finds out whether a page has what it needs, and the Queue only judges when to ask again.
//
// queue.go takes pages in, classes.go chooses among them, calls.go makes their jobs, stored.go is what the log
// keeps, and spill.go what lies in the store. Only Commit.Prepare does I/O, and time is an argument.
package rendering

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	archiveindex "github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/adservers"
	"github.com/harborlight/fairshare/internal/crawl/lessons"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// MaxAwaitingBytes bounds the memory of the pages that wait, which is about 5,000 of them. Further ones wait in the store.
	MaxAwaitingBytes = 1 << 20
	// awaitingBytesOverBudget takes its place while the crawl has more than its part of a worker that is full.
	awaitingBytesOverBudget = 64 << 10
	pageOverhead            = 128

	// MaxOpenPages is how many pages a crawl may have begun and not finished. Each remembers up to 13 KiB of URLs.
	MaxOpenPages = 16

	// Retry is how long a page waits after a call has failed.
	Retry = time.Second
	// Absence is how long links leave room for renders when no renderer answers. One may be starting.
	Absence = 10 * Retry
)

// A Crawl is what a Queue needs of its partition.
type Crawl interface {
	Spec() *crawl.Spec
	Progress() Progress
	// Renderers returns the addresses of those that are live. If there is none, it reports whether the cluster may have some all the same.
	Renderers() (live []string, expected bool)
	// NewJob returns a job that lacks only its page. Jobs share their terms, which can be large.
	NewJob() *wire.RenderJob
	// AdsOf reports whether a page gets its advertising, and which servers count as such.
	AdsOf(page *wire.RenderPage) (servers adservers.List, gets bool)
	// Has is false of a page that a split has left to the other half.
	Has(page *wire.RenderPage) bool
	// Prospect says what can be expected of a URL that a page has missed.
	Prospect(url string) Prospect
	// AddFinds takes a reply's links into the frontier, and returns how many of them are new.
	AddFinds(page *wire.RenderPage, reply *wire.RenderReply) int64
	Warn(code crawl.WarningCode, count int64, example string)
	// SampleAfter returns the constant of that name, but in tests.
	SampleAfter() int64
	// PassOver counts a page that is not rendered because of its class, and warns of it.
	PassOver(url string)
	// HasComeBack reports whether an embed is a page after all. A link that redirects through another host,
	// as to a resolver of DOIs, counts as an embed from there on, even if its redirects come back into the scope.
	HasComeBack(e crawl.Entry) bool
	// Changed says that the next commit has something to hold, although no URL may have been settled.
	Changed()
	// AwaitCommit says that a call waits for the next commit.
	AwaitCommit()
}

// Progress is how far a crawl has come, uncommitted work included.
type Progress struct {
	Settled   int64 // URLs that are saved or have failed
	Elsewhere int64 // those among them that other partitions have settled. The archive has them all
	Exhausted bool  // nothing is left to fetch
	Stopping  bool  // the partition is about to leave its holder
	InOutage  bool  // the cluster lacks something else than renderers
	AtLimit   bool  // it has reached a limit, and takes no further page

	DroppedTiles bool // a limit has stopped some
}

// A Prospect is what the partition can tell of a URL that is not known to be in the archive.
type Prospect struct {
	MayCome     bool // its host has work going on. If not, the URL is done, or will be given up once all else is
	Retried     bool // it has failed, and its last try may be the crawl's last request
	BehindLinks bool // it may come only after links that are held back
}

// A Queue is not safe for concurrent use.
type Queue struct {
	crawl Crawl
	stored
	spill spill
	classes
	open   []*openPage
	putOff []*wire.RenderPage // see putoff.go
	parked
	lessons lessons.Book

	readableBytes, readableURLs int64 // see Readable

	account    *memory.Account
	memory     *memory.Charge
	overBudget bool // as of the latest charge

	failures

	found, finished int64 // URLs and pages, under this holder
}

// Len is the number of pages that wait or are open.
func (q *Queue) Len() int { return len(q.pages) - q.parkedPages + q.spill.pages - q.heldByLimit() }

// Awaits reports whether a page waits in memory, or is open.
func (q *Queue) Awaits(url string) bool { return q.pages[digest(url)] != nil }

// Free gives the queue's memory back.
func (q *Queue) Free() {
	q.memory.Release()
	q.endWaits()
}

// endWaits frees the browsers in which pages wait.
func (q *Queue) endWaits() {
	for _, o := range q.open {
		o.endWait(true)
	}
}

// Document returns the entry of a page, or of the page whose route it is.
func Document(page *wire.RenderPage) crawl.Entry {
	url, _ := crawl.SplitRoute(page.Url)
	return crawl.Entry{URL: url, Path: page.Path, Depth: page.Depth, Seed: page.Seed}
}

// charge brings the crawl's account up to date.
func (q *Queue) charge() {
	q.memory.Resize(q.size())
	q.overBudget = q.account.OverBudget()
}

// size is the memory that the queue takes. A page or a class takes about twice its overhead.
func (q *Queue) size() int64 {
	return int64(q.bytes + q.parkedBytes + q.missed + q.lessons.Bytes() + pageOverhead*(len(q.pages)+len(q.spill.parts)+len(q.tried)/4+2*len(q.byKey)+len(q.routes)/4+q.names/8))
}

// renderers returns those that are live, and whether the crawl should count on having one.
func (q *Queue) renderers() (live []string, expected bool) {
	if mode := q.crawl.Spec().Render; mode != crawl.RenderAuto && mode != crawl.RenderAll {
		return nil, false
	}
	live, expected = q.crawl.Renderers()
	q.served = q.served || len(live) > 0
	return live, expected || q.served
}

// Offer makes a page that is being saved await a render, if it should have one. So do these routes of it.
func (q *Queue) Offer(e crawl.Entry, result *wire.Result, routes []string) {
	q.unpark(e.URL)
	for _, url := range result.Routes {
		q.offerLinked(e, url, result.Scripts)
	}
	if mayBeWall(e, result) {
		page := pageOf(e, result)
		page.Scripts = max(page.Scripts, 1)
		q.offer(page, q.enqueue)
	}
	if !q.isShown(result) || e.IsEmbed() && !q.crawl.HasComeBack(e) || result.Scripts == 0 && !q.mendsPages(e, result) {
		return
	}
	if !mayBeWall(e, result) {
		page := pageOf(e, result)
		page.OnlyEmbeds = e.IsEmbed() && !page.Blank
		q.offer(page, q.enqueue)
	}
	for _, route := range routes {
		q.offerRoute(e, route, result.Scripts)
	}
}

// isShown reports whether a response may be content. A host for static files serves an application's inner addresses with 404.
func (q *Queue) isShown(result *wire.Result) bool {
	return result.Status/100 == 2 || result.Status == http.StatusNotFound && result.Scripts != 0 && (result.NeedsBrowser || q.crawl.Spec().Render == crawl.RenderAll)
}

func pageOf(e crawl.Entry, result *wire.Result) *wire.RenderPage {
	if e.Details.IsBehindNotice() {
		e.URL += behindMark
	}
	return &wire.RenderPage{
		Url: e.URL, Path: e.Path, Depth: e.Depth, Seed: e.Seed, Via: e.Via, Trail: []byte(e.Details.Get(crawl.Trail)),
		Scripts: result.Scripts, Blank: result.NeedsBrowser, AsksConsent: result.AsksConsent, Names: result.Names, OwnIds: []byte(e.Details.Get(crawl.OwnIDs)),
	}
}

// OfferAgain is Offer for a page that has been offered before. That is rendered again only if it may find more, and if
// it would get a render, since it has been counted for a warning otherwise. Of the routes, those are rendered that are new.
func (q *Queue) OfferAgain(e crawl.Entry, result *wire.Result, routes []string, mayFindMore bool) {
	if _, expected := q.renderers(); mayFindMore && expected && q.wanted(pageOf(e, result)) {
		q.Offer(e, result, routes)
	} else if q.isShown(result) && result.Scripts != 0 {
		for _, route := range routes {
			q.offerRoute(e, route, result.Scripts)
		}
	}
}

// routeKey returns the key under which a route is remembered, and whether it has been found before, at no greater depth if that matters.
func (q *Queue) routeKey(page *wire.RenderPage) (key uint64, known bool) {
	key = digest(page.Url)
	if q.crawl.Spec().Scope.MindsDepth() {
		for range page.Depth {
			known = known || q.routes[key]
			key++
		}
	}
	return key, known || q.routes[key]
}

// mendsPages reports whether a retry has saved a file that the scripts of the old crawl's pages may have lacked. A renderer finds those.
func (q *Queue) mendsPages(e crawl.Entry, result *wire.Result) bool {
	if !result.ForScripts || !q.crawl.Spec().Retry.WasEmbed(e) {
		return false
	}
	_, expected := q.renderers()
	return expected
}

func routeOf(e crawl.Entry, route string, scripts uint64) *wire.RenderPage {
	return &wire.RenderPage{Url: e.URL + archiveindex.Printable(route, ""), Path: e.Path, Depth: e.Depth, Seed: e.Seed, Scripts: scripts}
}

func (q *Queue) offerRoute(e crawl.Entry, route string, scripts uint64) {
	q.offerOnce(routeOf(e, route, scripts))
}

func (q *Queue) offerOnce(page *wire.RenderPage) {
	switch key, known := q.routeKey(page); {
	case known || len(page.Url) > crawl.MaxURLBytes:
	case len(q.routes) >= maxRemembered:
		q.warnUnrendered(page)
	default:
		q.routes[key], q.changes.Routes = true, append(q.changes.Routes, key)
		if q.crawl.Progress().AtLimit {
			q.offer(page, q.putOffRoute)
		} else {
			q.offer(page, q.enqueue)
		}
	}
}

func (q *Queue) offer(page *wire.RenderPage, take func(*wire.RenderPage)) {
	if q.Awaits(page.Url) {
		return
	}
	defer q.charge()
	page.Names = q.namesToKeep(page)
	switch _, expected := q.renderers(); {
	case !expected:
		q.warnUnrendered(page)
	case !q.wanted(page) && !q.sample(q.classOf(page), page):
	case q.bytes+q.spill.bytes > MaxQueuedBytes:
		q.warnUnrendered(page)
	default:
		q.bytes += awaitingBytes(page)
		q.put(page)
		take(page)
	}
}

func (q *Queue) warnUnrendered(page *wire.RenderPage) {
	if code := q.warningFor(q.classOf(page), page); code != "" {
		q.crawl.Warn(code, 1, Address(page))
	}
}

// warningFor says nothing of a page that has content of its own, if the crawl or the cluster was not meant to render.
func (q *Queue) warningFor(c *class, page *wire.RenderPage) crawl.WarningCode {
	if page.AsksConsent {
		return crawl.WarnConsentWall
	} else if page.Blank {
		return crawl.WarnNeedsBrowser
	} else if q.crawl.Spec().Render == crawl.RenderAll || q.served && q.wantedIn(c, page) {
		return crawl.WarnNotRendered
	} else if q.served {
		return crawl.WarnSampled
	}
	return ""
}

// A Loss is some pages that have one warning.
type Loss struct {
	Count   int64
	Example string
}

// Unrendered returns what Abandon would warn of. The pages stay, since a change may yet take the crawl's finish back.
func (q *Queue) Unrendered() map[crawl.WarningCode]Loss {
	losses := map[crawl.WarningCode]Loss{}
	add := func(code crawl.WarningCode, n int, url string) {
		if code != "" && n > 0 {
			losses[code] = Loss{losses[code].Count + int64(n), cmp.Or(losses[code].Example, url)}
		}
	}
	for _, page := range q.putOff {
		add(crawl.WarnNotRendered, 1, page.Url)
	}
	for _, o := range q.open {
		add(q.warningFor(q.classOf(o.RenderPage), o.RenderPage), 1, o.Url)
	}
	for _, c := range q.turns {
		for _, page := range c.queue {
			add(q.warningFor(c, page), 1, page.Url)
		}
	}
	add(crawl.WarnNotRendered, q.spill.pages, q.spill.example)
	return losses
}

// Abandon gives up all pages. Calls that are still running will find theirs gone.
func (q *Queue) Abandon() {
	q.endPutOff(q.leaveOut)
	q.unparkAll()
	for _, page := range q.Pages() {
		q.warnUnrendered(page)
		q.removePage(page)
	}
	q.endWaits()
	q.open, q.classes, q.lessons = nil, classes{}, lessons.Book{}
	clear(q.tried)
	q.abandonSpilled()
}

// ExpectedURLs is how much of max_pages to keep for what the pages that wait will find. Until
// some are finished it can only guess. Links do not wait for renderers that do not answer.
func (q *Queue) ExpectedURLs() int64 {
	const guess = 32 // Too many only make links wait, and too few leave pages incomplete.
	if q.Len() == 0 || q.absent || slices.ContainsFunc(q.open, func(o *openPage) bool { return o.behindLinks }) {
		return 0
	}
	return int64(q.Len()) * (q.found + guess) / (q.finished + 1)
}

// Use is what a queue holds, by the measures in which it is bounded.
type Use struct {
	OpenPages    int
	Jobs         int
	JobBytes     int // of the terms that those carry
	PutBackBytes int // of the URLs remembered by pages that wait to be opened again
	ChargedBytes int64
}

// Use measures the queue.
func (q *Queue) Use() Use {
	use := Use{OpenPages: len(q.open), PutBackBytes: q.missed, ChargedBytes: q.size()}
	for _, o := range q.open {
		use.PutBackBytes -= missedBytes(o.RenderPage)
		if o.job != nil {
			use.Jobs++
			use.JobBytes += len(o.job.Terms.Spec)
		}
	}
	return use
}
