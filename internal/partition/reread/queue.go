// Package reread decides when a crawl's saved pages are read again from its archive.
//
// A URL is fetched once, by the first way that leads to it. What its page adds to the crawl depends on the
// best way, and on the scope. So the frontier queues an item for each better way, and a sweep of the archive queues
// one for each page when the scope has widened. Reading such a page needs neither a turn at its host nor a slot. It changes
// nothing until its links are added and the item is done, in one step, so a reading that is lost or repeated costs only time.
//
// The frontier cannot say whether a URL is still pending, but the archive says whether it is saved. An item whose page is
// missing is therefore tried again, until it is missing at a time when nothing is pending: a limit or an exclusion has then dropped the URL.
//
// The package does no I/O. Its caller holds the partition's lock.
package reread

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxInHand items are taken from the frontier at a time, which counts their memory.
	maxInHand = 64

	// After a job that finds none of its pages, the next waits ever longer.
	minRest = 250 * time.Millisecond
	maxRest = 4 * time.Second

	minPatience  = 10 * time.Second
	damagedTries = 4
)

// A Job is either pages to read, or a part of the archive to list.
type Job struct {
	ArchiveBytes int64 // the archive is at least this long
	Pages        []crawl.Entry
	From, Until  int64         // offsets in the archive
	Patience     time.Duration // for each page. It grows while jobs fail, since the store may only be slow

	items []*frontier.Item // for each of Pages
	final bool             // no URL was pending, and all were committed
	found int              // pages

	stopped  bool // it is final only for as long as a limit holds
	excluded func(url string) bool
}

func (j *Job) hasAddedSeed() bool {
	return slices.ContainsFunc(j.items, func(item *frontier.Item) bool { return item.Again&frontier.AddedAgain != 0 })
}

// Progress is what a Queue must know of the rest of its partition.
type Progress struct {
	Settled   int64                 // URLs that are saved or have failed, committed or not
	Rendering func(url string) bool // whether a page awaits a render, which is by its earlier way
	Excluded  func(url string) bool
}

// A Queue is one partition's pages to be read again. It has one job at a time.
type Queue struct {
	frontier   *frontier.Frontier
	spared     func(crawl.Entry) // is told of each better way that needs no reading
	committed  *wire.Position
	isReadable bool // see Readable
	hand       []*frontier.Item
	job        *Job

	rest      time.Duration
	restEnds  time.Time // a crawl that has nothing else to do need not wait for this
	failures  int       // of jobs, in a row
	notBefore time.Time // but for this, after an error

	reviewedFor string // the crawl.AddedAt of the last addition that has begun a review

	stalled stalled
	sweep   sweep
}

// stalled counts the items in a row whose pages were missing although the crawl had nothing left but links that a limit has stopped.
// Those may be their pages, so the items stay for the case that the limit is lifted. But once all are such, the crawl may end.
type stalled struct {
	items          int64
	among, settled int64 // the items that were queued, and Progress.Settled. The count begins anew if either changes
}

// Open returns the queue that a log describes, which is empty for a new crawl. Readable must follow.
func Open(f *frontier.Frontier, rules crawl.ScopeRules, position *wire.Position, log []*wire.LogEntry, spared func(crawl.Entry)) *Queue {
	return &Queue{frontier: f, spared: spared, sweep: openSweep(rules, position, log)}
}

// queued counts the items that matter, in hand or not.
func (q *Queue) queued(stats frontier.Stats) int64 {
	if q.readsShallower(stats) {
		return stats.Again + stats.Shallower
	}
	return stats.Again
}

// readsShallower reports whether shorter ways matter. They bring only links, so they do not while a limit has stopped some.
func (q *Queue) readsShallower(stats frontier.Stats) bool {
	return q.sweep.ReachedDepth && !stats.Stopped
}

// Idle reports whether no reading is left that could add to the crawl.
func (q *Queue) Idle(stats frontier.Stats) bool {
	queued := q.queued(stats)
	return (queued == 0 || stats.Stopped && stats.Exhausted && q.stalled.items >= queued && q.stalled.among == queued) && !stats.Widened && q.sweep.idle()
}

// MayFindEmbeds reports whether saved pages may have embeds that were excluded, and are no longer.
func (q *Queue) MayFindEmbeds() bool {
	isOfSweep := func(item *frontier.Item) bool { return item.Again == frontier.WiderScope }
	return q.sweep.LeftExcluded && (!q.sweep.idle() || slices.ContainsFunc(q.hand, isOfSweep))
}

// LeavesUnread reports whether there are shorter ways that do not matter to this crawl so far.
func (q *Queue) LeavesUnread(stats frontier.Stats) bool {
	return stats.Shallower > 0 && !q.readsShallower(stats)
}

// Fill takes items from the frontier, so that BestWay knows of them.
func (q *Queue) Fill() {
	for hasRoom := true; hasRoom; {
		hasRoom = false
		for _, item := range q.frontier.TakeAgain(maxInHand-len(q.hand), q.readsShallower(q.frontier.Stats())) {
			if q.spare(&item, item.Fate) {
				hasRoom = true
			} else {
				q.hand = append(q.hand, &item)
			}
		}
	}
}

// spare ends an item if its URL's fate leaves nothing to read, and reports whether it has.
func (q *Queue) spare(item *frontier.Item, fate frontier.Fate) bool {
	needless := fate.Spares(item.Again)
	if needless {
		q.frontier.Done(*item)
		q.spared(item.Entry)
	}
	return needless
}

// Next returns the job to start, if one is due, and otherwise when to ask again. Zero means after the next Wake.
func (q *Queue) Next(now time.Time, progress Progress) (*Job, time.Time) {
	stats := q.frontier.Stats()
	if q.Idle(stats) {
		return nil, time.Time{}
	}
	q.Fill()
	if stats = q.frontier.Stats(); q.Idle(stats) { // Every item was spared, and the crawl may be able to end.
		return nil, now
	} else if q.job != nil || !q.isReadable {
		return nil, time.Time{}
	}
	if now.Before(q.notBefore) {
		return nil, q.notBefore
	}
	job := &Job{ArchiveBytes: q.committed.GetArchiveBytes(), Patience: time.Duration(1+q.failures) * minPatience, excluded: progress.Excluded}
	job.final = stats.Exhausted && progress.Settled == q.committed.GetSaved()+q.committed.GetFailed()
	if job.stopped = job.final && stats.Stopped; job.stopped && (q.stalled.among != q.queued(stats) || q.stalled.settled != progress.Settled) {
		q.stalled = stalled{among: q.queued(stats), settled: progress.Settled}
	}
	if job.From, job.Until = q.sweep.next(now, stats); job.Until == 0 && (job.final || !now.Before(q.restEnds)) {
		// Each job reads the crawl's log, so none looks for a page that is pending, but to end its item or to let others have their turn.
		mustLook := job.final || q.queued(stats) > maxInHand
		for _, item := range q.hand {
			if item.Awaits && !mustLook {
				continue
			}
			// One reading may have a page rendered, and the next must wait for that.
			if !progress.Rendering(item.URL) && !slices.ContainsFunc(job.Pages, func(e crawl.Entry) bool { return isFor(item, e) }) {
				job.items, job.Pages = append(job.items, item), append(job.Pages, item.Entry)
			}
		}
	}
	if job.Until == 0 && len(job.Pages) == 0 {
		return nil, now.Add(minRest)
	}
	q.job = job
	return job, time.Time{}
}

// Found says that the archive has one of the job's pages. It returns why that was read, or zero if it no longer
// matters. Otherwise the item is done, and the caller must take what was read before it gives up the lock.
func (q *Queue) Found(page int) frontier.Reason {
	q.job.found++
	item := q.job.items[page]
	if !q.release(item) {
		return 0
	}
	q.frontier.Done(*item)
	return item.Again
}

// ReviewFor is for an added seed that is to be fetched again. A limit may have set its second try aside, so that is reviewed, once for each addition.
func (q *Queue) ReviewFor(seed crawl.Entry) {
	if addition := seed.Details.Get(crawl.AddedAt); addition != q.reviewedFor {
		q.reviewedFor = addition
		q.frontier.BeginSeedReview()
	}
}

// Listed takes the pages that the job has found up to an offset.
func (q *Queue) Listed(now time.Time, pages []crawl.Entry, end int64) {
	q.frontier.ReadAgain(pages...)
	q.sweep.advance(now, end)
}

// End ends the job. If it is whole, the archive lacks the pages that were not found.
func (q *Queue) End(now time.Time, whole bool) {
	job := q.job
	q.job, q.rest = nil, min(max(2*q.rest, minRest), maxRest)
	if !whole {
		q.notBefore = now.Add(q.rest)
		q.failures++
		return
	}
	q.failures = 0
	if 2*job.found >= len(job.items) {
		q.rest = 0
	} else if job.found > 0 {
		q.rest = minRest
	}
	q.restEnds = now.Add(q.rest)
	othersWait := q.queued(q.frontier.Stats()) > maxInHand
	fetched := map[string]bool{}
	stats, mayReturn := q.frontier.Stats(), job.hasAddedSeed() || q.frontier.CountSetAside() > 0
	if job.final && mayReturn && (stats.Reviewing || stats.Pending+stats.Unsieved > 0) {
		job.final, job.stopped = false, false // An exclusion may have been lifted meanwhile.
	}
	for _, item := range job.items {
		isShallower := item.Again == frontier.Shallower
		if job.stopped && !isShallower && slices.Contains(q.hand, item) {
			q.stalled.items++
		}
		switch {
		case job.final && !job.stopped && q.release(item):
			switch {
			case item.Again != frontier.WiderScope && job.excluded(item.URL):
				// A part of a divided crawl goes on while it is idle, and the exclusion may yet be lifted.
				// The better way then returns under the same key as the first, so the URL is saved once.
				way := item.Entry
				way.Details = way.Details.With(crawl.AddedAt, "")
				q.frontier.SetAside(way)
			case item.Again&frontier.AddedAgain != 0 && !fetched[item.URL]:
				fetched[item.URL] = true
				q.frontier.FetchAgain(item.Entry, "before "+item.Details.Get(crawl.AddedAt))
			}
			q.frontier.Done(*item)
		case (othersWait || job.stopped && isShallower) && q.release(item):
			q.frontier.Requeue(*item)
		}
	}
}

// EndDamaged ends a job that has met damage. Objects that have just been moved look the same, so it is tried again for
// a while. Then the crawl goes on without those readings, as it does without saved pages that are damaged.
func (q *Queue) EndDamaged(now time.Time) {
	hopeless := q.failures >= damagedTries
	if q.job.final, q.job.stopped = hopeless, false; hopeless && q.job.Until > 0 {
		q.sweep.advance(now, q.job.Until)
	}
	q.End(now, hopeless)
}

// release reports whether an item was still in hand.
func (q *Queue) release(item *frontier.Item) bool {
	i := slices.Index(q.hand, item)
	if i >= 0 {
		q.hand = slices.Delete(q.hand, i, i+1)
	}
	return i >= 0
}

// BestWay returns the entry with which to fetch a URL: that of a better way, if one is in hand, and with the routes of all.
// That is only a short cut, which saves a reading and puts the better way into the record. An embed does not become a link by it, as limits exempt embeds.
func (q *Queue) BestWay(e crawl.Entry) crawl.Entry {
	for _, item := range q.hand {
		if !isFor(item, e) {
			continue
		}
		staysEmbed := e.IsEmbed() && !item.IsEmbed() && !item.IsSeed()
		if item.Rank() != e.Rank() && item.Rank().Covers(e.Rank()) && !staysEmbed {
			details := e.Details
			e = item.Entry
			e.Details = details
		}
		for _, route := range item.Routes() {
			e = e.WithRoute(route)
		}
	}
	return e
}

// Settled says that a URL has been saved, or has failed, with this entry. Items to which that leaves nothing to add are done.
// A link leaves an embed of its URL something to add, since it may have been a redirect.
func (q *Queue) Settled(e crawl.Entry) {
	lacks := func(route string) bool { return !slices.Contains(e.Routes(), route) }
	q.hand = slices.DeleteFunc(q.hand, func(item *frontier.Item) bool {
		item.Awaits = item.Awaits && item.URL != e.URL // A URL that was put off has come back under another key.
		if !isFor(item, e) || item.Again == frontier.WiderScope || item.Again&frontier.NowAnEmbed != 0 && !e.IsEmbed() {
			return false
		}
		needless := e.Rank().Covers(item.Rank()) && !slices.ContainsFunc(item.Routes(), lacks)
		if needless {
			q.frontier.Done(*item)
		}
		return needless
	})
}

// SavedForGood says that a URL has been saved, and is no redirect. The items that its fate spares are done.
func (q *Queue) SavedForGood(e crawl.Entry, fate frontier.Fate) {
	if q.frontier.Stats().Again > int64(len(q.hand)) {
		q.Fill()
	}
	q.hand = slices.DeleteFunc(q.hand, func(item *frontier.Item) bool { return isFor(item, e) && q.spare(item, fate) })
}

func isFor(item *frontier.Item, e crawl.Entry) bool {
	return item.URL == e.URL && item.Key() == e.Key()
}
