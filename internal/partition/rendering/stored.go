package rendering

import (
	"hash/fnv"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// stored is the part of a Queue that outlasts its holder.
type stored struct {
	pages   map[uint64]*wire.RenderPage // all that wait or are open. A page is replaced, and never changed
	bytes   int                         // their awaitingBytes
	missed  int                         // their missedBytes
	routes  map[uint64]bool             // that have been found
	served  bool                        // see wire.Renders
	run     int64                       // likewise
	changes *wire.Renders
}

// digest is the key of a page or a route in the log.
func digest(url string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(url))
	return h.Sum64()
}

// Open returns the queue that a log holds. It sends no page before Readable is called.
func Open(c Crawl, account *memory.Account, log []*wire.LogEntry) *Queue {
	q := &Queue{crawl: c, account: account, memory: account.Charge(memory.State, 0), readableURLs: -1}
	q.stored = stored{pages: map[uint64]*wire.RenderPage{}, routes: map[uint64]bool{}, changes: &wire.Renders{}}
	q.tried = map[uint64]bool{}
	var order []*wire.RenderPage
	for _, entry := range log {
		for _, page := range entry.Renders.GetPages() {
			q.pages[digest(page.Url)], order = page, append(order, page)
		}
		for _, key := range entry.Renders.GetDone() {
			delete(q.pages, key)
		}
		for _, key := range entry.Renders.GetRoutes() {
			q.routes[key] = true
		}
		q.spill.apply(entry.Renders)
		q.served = q.served || entry.Renders.GetServed()
		q.run = max(q.run, entry.Renders.GetRun())
	}
	slices.SortStableFunc(order, func(a, b *wire.RenderPage) int { return len(b.Missed) - len(a.Missed) }) // those that were open go on
	for _, page := range order {
		if !c.Has(page) {
			delete(q.pages, digest(page.Url))
		}
		if failpoint.On("forget-open-pages") && q.pages[digest(page.Url)] == page && page.Steps > 0 {
			delete(q.pages, digest(page.Url))
		}
		if q.pages[digest(page.Url)] == page {
			q.bytes, q.missed = q.bytes+awaitingBytes(page), q.missed+missedBytes(page)
			q.enqueue(page)
		}
	}
	return q
}

// BeginCommit takes what the next commit holds, which is nothing for a crawl that has never rendered.
func (q *Queue) BeginCommit(checkpoint bool, newName func() string) *Commit {
	c := &Commit{}
	if !q.served && len(q.pages)+q.spill.pages+len(q.changes.Done) == 0 && q.changes.Loaded == 0 {
		return c
	}
	q.spillExcess(c, newName)
	c.reading = q.spill.wanted
	c.Entry, q.changes = q.changes, &wire.Renders{}
	if checkpoint {
		c.Entry = &wire.Renders{
			Pages: q.Pages(), Routes: slices.Collect(maps.Keys(q.routes)),
			Spilled: slices.Clone(q.spill.parts), SpilledExample: q.spill.example,
		}
	}
	// A reader applies Done last, so it must not name a page that has come back since.
	c.Entry.Done = slices.DeleteFunc(c.Entry.Done, func(key uint64) bool { return q.pages[key] != nil })
	c.Entry.Pages = slices.DeleteFunc(c.Entry.Pages, func(page *wire.RenderPage) bool { return q.pages[digest(page.Url)] != page })
	c.Entry.Served, c.Entry.Run = q.served, min(q.run, SampleAfter)
	return c
}

// Readable says how long the archive is that renderers can read by now, and how many of the partition's own settled URLs it has.
func (q *Queue) Readable(at *wire.Position) {
	q.readableBytes, q.readableURLs = at.GetArchiveBytes(), at.GetSaved()+at.GetFailed()
}

// Committed tells the queue of an accepted commit. It reports whether Review is due.
func (q *Queue) Committed(c *Commit) (due bool) {
	q.takeBack(c)
	return len(q.open)+len(c.reading) > 0
}

// Pages returns the open pages, and then those that wait in memory.
func (q *Queue) Pages() (pages []*wire.RenderPage) {
	for _, o := range q.open {
		pages = append(pages, o.RenderPage)
	}
	for _, c := range q.turns {
		pages = append(pages, c.queue...)
	}
	for _, document := range slices.Sorted(maps.Keys(q.byDocument)) {
		pages = append(pages, q.byDocument[document]...)
	}
	return append(pages, q.putOff...)
}

func (q *Queue) put(page *wire.RenderPage) {
	key := digest(page.Url)
	q.missed += missedBytes(page) - missedBytes(q.pages[key])
	q.changes.Done = slices.DeleteFunc(q.changes.Done, func(done uint64) bool { return done == key }) // It may be rendered again.
	q.pages[key], q.changes.Pages = page, append(q.changes.Pages, page)
}

func (q *Queue) removePage(page *wire.RenderPage) {
	key := digest(page.Url)
	q.missed -= missedBytes(q.pages[key])
	delete(q.pages, key)
	q.bytes, q.changes.Done = q.bytes-awaitingBytes(page), append(q.changes.Done, key)
	q.crawl.Changed()
	q.charge()
}

func awaitingBytes(page *wire.RenderPage) int {
	return pageOverhead + len(page.Url) + len(page.Path) + len(page.Names)
}

// missedBytes is the memory of the URLs that a page remembers while it waits.
func missedBytes(page *wire.RenderPage) (bytes int) {
	const stringOverhead = 16
	for _, urls := range [...][]string{page.GetMissed(), page.GetEarlier()} {
		for _, url := range urls {
			bytes += stringOverhead + len(url)
		}
	}
	return bytes
}
