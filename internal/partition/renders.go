package partition

// This file has the pages that await a render, from the step that saves one to the step that takes
// what its last round found. They are committed like the frontier. A round only reads the archive,
// so one that is lost, or made twice, costs nothing but time. classes.go chooses among the pages.
//
// The frontier cannot say whether a URL is done, but the archive can. So it is the renderer that
// finds out whether a page has what it needs, and the partition only judges when to ask again.

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	archiveindex "github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxAwaitingBytes bounds the memory of the pages that wait, which is about 5,000 of them. Further
	// ones are left out with a warning, so a crawl never slows down for want of renderers.
	maxAwaitingBytes = 1 << 20
	pageOverhead     = 128
	// While a tenant's crawls on one worker keep too much for rendering, their bounds are so many times lower.
	crowdedDivisor = 32

	// maxOpenPages is how many pages a crawl may have begun and not finished.
	maxOpenPages = 16
	// Each remembers up to 72 KiB of URLs between rounds. While their tenant keeps too much, and
	// they have more than this, they take turns.
	crowdedMissedBytes = 64 << 10

	// renderRetry is how long a page waits after a call has failed.
	renderRetry = time.Second
	// renderAbsence is how long links leave room for renders when no renderer answers. One may be starting.
	renderAbsence = 10 * renderRetry

	// findsWait is how much of embed_wait_s is left, at least, for what a round has found. Its page may
	// have spent all of it on one slow host, and the other hosts would then be given up unasked.
	findsWait = 10 * time.Second
)

// renders is what a partition knows of rendering.
type renders struct {
	pages   map[uint64]*wire.RenderPage // all that wait or are open. A page is replaced, and never changed
	bytes   int
	missed  int             // the missedBytes of all those
	charged int64           // to the worker's frontier.Pool
	crowded bool            // as of that charge
	routes  map[uint64]bool // that have been found
	served  bool            // see wire.Renders
	changes *wire.Renders

	classes
	open      []*openPage
	committed *wire.Position
	terms     *wire.Terms // for all jobs, since they can be large
	stalled   time.Time   // since when no renderer has answered; zero if the latest call was
	absent    bool        // that has lasted for renderAbsence
	idle      time.Time   // since when the crawl has had nothing else left; zero while it has more

	found, finished int64 // URLs and pages, under this holder
}

// An openPage is between its first round and its last.
type openPage struct {
	*wire.RenderPage
	since time.Time // its latest round, or its opening
	aside bool      // see stepAside

	// Asking again is of no use before the crawl has settled so many URLs, and this time has come.
	expected    int64
	notBefore   time.Time
	behindLinks bool // what it waits for may come only after links, so those must not wait for it

	job     *wire.RenderJob // the next. It is sent once so many settled URLs are committed:
	needs   int64
	running bool

	deferred bool // its latest reply was not taken for want of memory, so that round is made again

	failedAt time.Time // zero unless its latest call failed. See failedcalls.go
	pausing  bool      // job is that call's, and has not been sent again
}

// A Render is a call to make.
type Render struct {
	Address string
	Job     *wire.RenderJob
}

// Document returns the entry of a page, or of the page whose route it is.
func Document(page *wire.RenderPage) crawl.Entry {
	url, _ := crawl.SplitRoute(page.Url)
	return crawl.Entry{URL: url, Path: page.Path, Depth: page.Depth, Seed: page.Seed}
}

func settled(counts *wire.Position) int64 { return counts.GetSaved() + counts.GetFailed() }

func (p *Partition) restoreRenders(position *wire.Position, log []*wire.LogEntry) {
	r := &p.renders
	r.pages, r.routes, r.changes, r.committed = map[uint64]*wire.RenderPage{}, map[uint64]bool{}, &wire.Renders{}, position
	var order []*wire.RenderPage
	for _, entry := range log {
		for _, page := range entry.Renders.GetPages() {
			r.pages[digest(page.Url)], order = page, append(order, page)
		}
		for _, key := range entry.Renders.GetDone() {
			delete(r.pages, key)
		}
		for _, key := range entry.Renders.GetRoutes() {
			r.routes[key] = true
		}
		r.served = r.served || entry.Renders.GetServed()
	}
	slices.SortStableFunc(order, func(a, b *wire.RenderPage) int { return len(b.Missed) - len(a.Missed) }) // those that were open go on
	for _, page := range order {
		if r.pages[digest(page.Url)] == page {
			r.bytes, r.missed = r.bytes+awaitingBytes(page), r.missed+missedBytes(page)
			r.enqueue(page)
		}
	}
}

// take returns what the next commit holds, which is nil for a crawl that has never rendered.
func (r *renders) take(checkpoint bool) *wire.Renders {
	if !r.served && len(r.pages)+len(r.changes.Done) == 0 {
		return nil
	}
	taken := r.changes
	if checkpoint {
		taken = &wire.Renders{Pages: r.all(), Routes: slices.Collect(maps.Keys(r.routes))}
	}
	taken.Served, r.changes = r.served, &wire.Renders{}
	return taken
}

// all returns the open pages, and then those that wait.
func (r *renders) all() (pages []*wire.RenderPage) {
	for _, o := range r.open {
		pages = append(pages, o.RenderPage)
	}
	for _, c := range r.turns {
		pages = append(pages, c.queue...)
	}
	return pages
}

func awaitingBytes(page *wire.RenderPage) int {
	return pageOverhead + len(page.Url) + len(page.Path) + len(page.Names)
}

// missedBytes is the memory of the URLs that a page remembers between rounds.
func missedBytes(page *wire.RenderPage) (bytes int) {
	const stringOverhead = 16
	for _, urls := range [...][]string{page.GetMissed(), page.GetEarlier()} {
		for _, url := range urls {
			bytes += stringOverhead + len(url)
		}
	}
	return bytes
}

// mayRemember reports whether an open page may come to remember more URLs. The one that has most always may, so the crawl goes on.
func (r *renders) mayRemember(o *openPage) bool {
	if !r.crowded {
		return true
	}
	sum, most := 0, 0
	for _, other := range r.open {
		bytes := missedBytes(other.RenderPage)
		if sum += bytes; !other.failing() {
			most = max(most, bytes)
		}
	}
	return sum <= crowdedMissedBytes || missedBytes(o.RenderPage) >= most
}

// hasTurn lets deferred pages go one at a time, or all but one would be deferred again.
func (r *renders) hasTurn(o *openPage) bool {
	repeating := func(other *openPage) bool { return other.deferred && other.job != nil && !other.failing() }
	return r.mayRemember(o) && !(r.crowded && o.deferred && slices.ContainsFunc(r.open, repeating))
}

// chargeRenders brings the pool's count of all this state up to date. A page or a class takes about twice its overhead.
func (p *Partition) chargeRenders() {
	r := &p.renders
	bytes := int64(r.bytes + r.missed + r.exampleBytes + pageOverhead*(len(r.pages)+2*len(r.byKey)+len(r.routes)/4+r.names/8))
	if bytes+r.charged > 0 {
		r.crowded, r.charged = p.cfg.Pool.ChargeBeside(p.owner.GetTenant(), bytes-r.charged), bytes
	}
}

// bound returns what is left of one of the crawl's bounds, given what its tenant's other crawls keep.
func (r *renders) bound(most int) int {
	if r.crowded {
		return most / crowdedDivisor
	}
	return most
}

func (r *renders) put(page *wire.RenderPage) {
	key := digest(page.Url)
	r.missed += missedBytes(page) - missedBytes(r.pages[key])
	r.pages[key], r.changes.Pages = page, append(r.changes.Pages, page)
}

func (p *Partition) removePage(page *wire.RenderPage) {
	r, key := &p.renders, digest(page.Url)
	r.missed -= missedBytes(r.pages[key])
	delete(r.pages, key)
	r.bytes, r.changes.Done = r.bytes-awaitingBytes(page), append(r.changes.Done, key)
	p.changes.results++
	p.chargeRenders()
	p.cfg.Wake() // links may have waited for it
}

// renderers returns those that are live, and whether the crawl should count on having one.
func (p *Partition) renderers() (live []string, expected bool) {
	if p.cfg.Renderers == nil || p.spec.Render != crawl.RenderAuto && p.spec.Render != crawl.RenderAll {
		return nil, false
	}
	live, expected = p.cfg.Renderers()
	p.renders.served = p.renders.served || len(live) > 0
	return live, expected || p.renders.served
}

// offerPage makes a page that is being saved await a render, if it should have one. So do the routes that its seeds name.
func (p *Partition) offerPage(e crawl.Entry, result *wire.Result) {
	if result.Status/100 != 2 || e.IsEmbed() || result.Scripts == 0 && !p.mendsPages(e, result) {
		return
	}
	p.offer(&wire.RenderPage{Url: e.URL, Path: e.Path, Depth: e.Depth, Seed: e.Seed, Scripts: result.Scripts, Blank: result.NeedsBrowser, Names: result.Names})
	for _, route := range p.seedRoutes.Of(e) {
		p.offerRoute(e, route, result.Scripts)
	}
}

// mendsPages reports whether a retry has saved a file that the scripts of the old crawl's pages may have lacked. A renderer finds those.
func (p *Partition) mendsPages(e crawl.Entry, result *wire.Result) bool {
	if !result.ForScripts || !p.spec.Retry.WasEmbed(e) {
		return false
	}
	_, expected := p.renderers()
	return expected
}

func (p *Partition) offerRoute(e crawl.Entry, route string, scripts uint64) {
	r := &p.renders
	page := &wire.RenderPage{Url: e.URL + archiveindex.Printable(route, ""), Path: e.Path, Depth: e.Depth, Seed: e.Seed, Scripts: scripts}
	switch key := digest(page.Url); {
	case r.routes[key] || p.limits.reached != "" || len(page.Url) > crawl.MaxURLBytes:
	case len(r.routes) >= r.bound(maxRemembered):
		p.warnUnrendered(page)
	default:
		r.routes[key], r.changes.Routes = true, append(r.changes.Routes, key)
		p.offer(page)
	}
}

func (p *Partition) offer(page *wire.RenderPage) {
	r := &p.renders
	defer p.chargeRenders()
	page.Names = p.namesToKeep(page)
	switch _, expected := p.renderers(); {
	case !expected:
		p.warnUnrendered(page)
	case !p.wanted(page) && !r.sample(r.classOf(page), page):
	case r.bytes > r.bound(maxAwaitingBytes):
		p.warnUnrendered(page)
	default:
		r.bytes += awaitingBytes(page)
		r.put(page)
		r.enqueue(page)
	}
}

// warnUnrendered says nothing of a page that may well be whole, on a cluster that was not meant to render.
func (p *Partition) warnUnrendered(page *wire.RenderPage) {
	if page.Blank {
		p.warn(crawl.WarnNeedsBrowser, 1, page.Url)
	} else if p.spec.Render == crawl.RenderAll || p.renders.served && p.wanted(page) {
		p.warn(crawl.WarnNotRendered, 1, page.Url)
	}
}

// abandonRenders gives up all pages. Calls that are still running will find theirs gone.
func (p *Partition) abandonRenders() {
	r := &p.renders
	for _, page := range r.all() {
		p.warnUnrendered(page)
		p.removePage(page)
	}
	r.open, r.classes = nil, classes{}
}

// reviewRenders returns the calls that are due, or gives the pages up if no renderer comes.
func (p *Partition) reviewRenders(now time.Time) (calls []Render) {
	r := &p.renders
	p.chargeRenders()
	live, expected := p.renderers()
	if len(live) == 0 {
		r.stall(now)
	} else if !slices.ContainsFunc(r.open, func(o *openPage) bool { return o.job != nil }) {
		r.stalled = time.Time{} // No call is unanswered, and the next may not be due for a long time.
	}
	r.absent = !r.stalled.IsZero() && now.Sub(r.stalled) > renderAbsence
	if !expected || p.waitedForRenderer(now, len(live) > 0) {
		p.abandonRenders()
	}
	if len(live) == 0 || !p.stopBy.IsZero() {
		return nil
	}
	r.passRoom(now)
	r.passPlace(now)
	p.openPages(now)
	for _, o := range r.inTurn() {
		if !o.running && (o.job != nil || r.hasRoomForJob() && r.hasTurn(o)) && p.prepareJob(now, o) {
			o.running, o.pausing, o.job.ArchiveBytes = true, false, r.committed.GetArchiveBytes()
			calls = append(calls, Render{live[rand.N(len(live))], o.job})
		}
	}
	return calls
}

// hasRoomForJob bounds a crawl's calls in bytes. Each carries the terms, and so up to a megabyte of seeds.
func (r *renders) hasRoomForJob() bool {
	bytes := 0
	for _, o := range r.open {
		bytes += len(o.job.GetTerms().GetSpec())
	}
	return bytes == 0 || bytes+len(r.terms.Spec) <= maxAwaitingBytes
}

func (r *renders) stall(now time.Time) {
	if r.stalled.IsZero() {
		r.stalled = now
	}
}

// waitedForRenderer reports whether the crawl has nothing else left, and no renderer has answered it for embed_wait_s.
// The calls that failed may have been the fault of their pages. So while others can be tried,
// the wait counts only from when nothing else was left. It is never longer than that.
func (p *Partition) waitedForRenderer(now time.Time, listed bool) bool {
	r, limit := &p.renders, p.spec.Limits.EmbedWaitS
	if !p.frontier.Stats().Exhausted {
		r.idle = time.Time{}
		return false
	}
	if r.idle.IsZero() {
		r.idle = now
	}
	over := func(since time.Time) bool {
		return limit != nil && !since.IsZero() && now.Sub(since) > time.Duration(*limit)*time.Second
	}
	return over(r.stalled) && (!listed || r.onlyFailing() || over(r.idle))
}

// prepareJob reports whether it is time to ask a renderer about a page.
func (p *Partition) prepareJob(now time.Time, o *openPage) bool {
	if o.job == nil {
		var awaited []string
		for _, url := range o.Missed {
			if now.Sub(o.since) > p.spec.Limits.HostPatience() || !p.mayCome(o, url) {
				continue
			}
			if settled(p.counts) < o.expected || now.Before(o.notBefore) {
				return false
			}
			awaited = append(awaited, url)
		}
		if p.renders.terms.GetVersion() != p.terms.Version {
			p.renders.terms = p.terms.encode()
		}
		o.job = &wire.RenderJob{Crawl: p.crawl, Tenant: p.owner.GetTenant(), Terms: p.renders.terms, Page: o.RenderPage, Awaited: awaited}
		o.needs, o.notBefore = settled(p.counts), now
	}
	uncommitted := settled(p.renders.committed) < o.needs
	if uncommitted && p.queue.lent == 0 {
		p.cfg.RequestCommit() // It may have nothing else to do.
	}
	return !uncommitted && !now.Before(o.notBefore)
}

// mayCome reports whether a URL's host has work that is going on. If not, the URL is done, or
// will be given up once all else is. It also notes if the URL may lie behind links that are held back.
func (p *Partition) mayCome(o *openPage, url string) bool {
	lacking := settled(p.counts) < o.expected // Otherwise it may have come, and its host be held for that very reason.
	if h := p.queue.hosts[weburl.Host(url)]; h != nil && h.phase != noWork {
		if slices.ContainsFunc(h.retries, func(t *task) bool { return t.item.URL == url }) { // Its last try may be the crawl's last request.
			if o.Rounds == 0 {
				return false // The first round shows whether the page needs it.
			}
			p.renders.stepAside(o)
		}
		o.behindLinks = o.behindLinks || lacking && h.held && h.lent == 0
		return h.phase != overdue
	}
	unreported := !p.frontier.AllReported()
	o.behindLinks = o.behindLinks || lacking && unreported && len(p.queue.reserve.held) > 0 && p.frontier.Stats().Unsieved == 0
	return unreported
}

// Rendered takes the reply to a job, which is nil if the call failed.
func (p *Partition) Rendered(now time.Time, job *wire.RenderJob, reply *wire.RenderReply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := &p.renders
	i := slices.IndexFunc(r.open, func(o *openPage) bool { return o.job == job })
	if p.closed || i < 0 {
		return
	}
	defer p.cfg.Wake()
	o := r.open[i]
	o.running, o.failedAt = false, time.Time{}
	if reply == nil {
		o.failedAt, o.pausing = now, true
		r.stall(now)
		r.stepAside(o)
		// A renderer that has too many of the tenant's jobs must read each further one to refuse it. So large ones wait longer.
		o.notBefore = now.Add(min(renderRetry*time.Duration(1+len(job.Terms.Spec)>>13), renderAbsence))
		return
	}
	r.stalled = time.Time{}
	if reply.Missing > 0 && missedBytes(reply.Page) > missedBytes(o.RenderPage) && !r.mayRemember(o) {
		o.job, o.deferred = nil, true
		return
	}
	page := proto.CloneOf(reply.Page)
	p.addFinds(page, reply)
	if page.Rounds > o.Rounds {
		o.since = now
	}
	if reply.Missing > 0 {
		if proto.Equal(page, o.RenderPage) {
			page = o.RenderPage // or there would be two copies
		} else {
			r.put(page)
			p.changes.results++
			p.chargeRenders()
		}
		*o = openPage{RenderPage: page, since: o.since, aside: o.aside, expected: o.needs + int64(reply.Missing), notBefore: now.Add(now.Sub(o.since) / 2)}
		return
	}
	if reply.Incomplete {
		p.warn(crawl.WarnRenderIncomplete, 1, page.Url)
	}
	if page.Uncaptured {
		p.warn(crawl.WarnNotCaptured, 1, page.Url)
	}
	r.open, r.finished = slices.Delete(r.open, i, i+1), r.finished+1
	r.stepAside(o)
	r.noteSought(page, reply.Sought)
	p.judge(page)
	p.removePage(page)
}

// addFinds takes a round's links into the frontier, and makes its routes await renders of their own.
func (p *Partition) addFinds(page *wire.RenderPage, reply *wire.RenderReply) {
	r, from, links := &p.renders, Document(page), crawl.Links(reply.Links)
	if p.obeysRobots() {
		links = withoutRobotsFiles(links)
	}
	for url, hop := range links.All() {
		if hop == crawl.HopRedirect && from.IsSeed() { // Its script went there.
			p.addSeed(string(url))
		}
	}
	found := p.frontier.Add(from, links)
	for _, again := range reply.Again {
		var link crawl.LinksBuilder
		link.Add([]byte(again.Url), crawl.HopLink)
		parent := from
		parent.Depth = again.Depth - 1 // The link adds one, also if this has wrapped around.
		p.frontier.Add(parent, link.Links())
	}
	r.found, page.Found = r.found+found, page.Found || found > 0
	if limit := p.spec.Limits.EmbedWaitS; limit != nil && found > 0 {
		p.embedWait.waited = min(p.embedWait.waited, max(0, time.Duration(*limit)*time.Second-findsWait))
	}
	for _, route := range reply.Routes {
		p.offerRoute(from.Child(from.URL, crawl.HopLink), route, page.Scripts)
	}
}

// expectedURLs is how much of max_pages to keep for what the pages that wait will find. Until
// some are finished it can only guess. Links do not wait for renderers that do not answer.
func (r *renders) expectedURLs() int64 {
	const guess = 32 // Too many only make links wait, and too few leave pages incomplete.
	if len(r.pages) == 0 || r.absent || slices.ContainsFunc(r.open, func(o *openPage) bool { return o.behindLinks }) {
		return 0
	}
	return int64(len(r.pages)) * (r.found + guess) / (r.finished + 1)
}
