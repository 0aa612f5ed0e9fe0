package rendering

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// An openPage has been begun, and is not finished.
type openPage struct {
	*wire.RenderPage
	since time.Time // its latest step, or its opening
	aside bool      // see stepAside

	documentCame bool // since it was opened. See linked.go

	// Asking again is of no use before the crawl has settled so many URLs, and this time has come.
	expected    int64
	notBefore   time.Time
	behindLinks bool // what it waits for may come only after links, so those must not wait for it

	job       *wire.RenderJob // the next. It was made when the crawl had settled so many URLs,
	needs     int64
	needsHere int64 // and is sent once the archive has so many of the partition's own
	running   bool

	alive chan bool // nil unless it waits in a browser, and has no further job yet. See Rendered

	failedAt time.Time // zero unless its latest call failed. See failedcalls.go
	pausing  bool      // job is that call's, and has not been sent again
}

// alivePatience is how long a page waits in its browser for a file. Then it goes on without, so that the crawl gets its links.
const alivePatience = 2 * time.Minute

// endWait tells the page's call that its next job is on its way, or that there will be none.
func (o *openPage) endWait(isDropped bool) {
	if o.alive != nil {
		o.alive <- isDropped
		o.alive = nil
	}
}

// Review returns the jobs that are due, each of which must end in Rendered. It gives the pages up if no renderer comes.
func (q *Queue) Review(now time.Time) (calls []*wire.RenderJob) {
	q.charge()
	live, expected := q.renderers()
	if len(live) == 0 {
		q.stall(now)
	} else if !slices.ContainsFunc(q.open, func(o *openPage) bool { return o.job != nil }) {
		q.stalled = time.Time{} // No call is unanswered, and the next may not be due for a long time.
	}
	q.absent = !q.stalled.IsZero() && now.Sub(q.stalled) > Absence
	if !expected || q.waitedForRenderer(now) {
		q.Abandon()
	}
	if len(live) == 0 || q.crawl.Progress().Stopping {
		return nil
	}
	if job := q.nextControl(now); job != nil {
		calls = append(calls, job)
	}
	if !q.crawl.Progress().AtLimit { // Otherwise the crawl is to end soon, and these wait for the limit to be lifted.
		q.endPutOff(q.enqueue)
		q.reviewSpill(now)
	}
	q.passRoom(now)
	q.passPlace(now)
	q.openPages(now)
	for _, o := range q.inTurn() {
		if !o.running && (o.job != nil || q.hasRoomForJob()) && q.prepareJob(now, o) {
			o.running, o.pausing, o.job.ArchiveBytes = true, false, q.readableBytes
			calls = append(calls, o.job)
			o.endWait(false)
		}
	}
	return calls
}

// Excuse takes the length of an outage of ours off the time for which the open pages have waited for their files.
func (q *Queue) Excuse(now time.Time, lost time.Duration) {
	for _, o := range q.open {
		o.since = o.since.Add(min(lost, now.Sub(o.since)))
	}
}

// hasRoomForJob bounds a crawl's calls in bytes. Each carries the terms, and so up to a megabyte of seeds.
func (q *Queue) hasRoomForJob() bool {
	bytes := q.Use().JobBytes
	return bytes == 0 || bytes+len(q.crawl.NewJob().Terms.Spec) <= MaxAwaitingBytes
}

// prepareJob reports whether it is time to ask a renderer about a page.
func (q *Queue) prepareJob(now time.Time, o *openPage) bool {
	if o.job == nil {
		var awaited []string
		patience := q.crawl.Spec().Limits.HostPatience()
		if o.alive != nil {
			patience = min(patience, alivePatience)
		}
		for _, url := range o.Missed {
			if now.Sub(o.since) > patience || !q.mayCome(o, url) {
				continue
			}
			if q.crawl.Progress().Settled < o.expected || now.Before(o.notBefore) {
				return false
			}
			awaited = append(awaited, url)
		}
		o.job = q.crawl.NewJob()
		o.job.Page, o.job.Awaited = o.RenderPage, awaited
		servers, getsAds := q.crawl.AdsOf(o.RenderPage)
		o.job.AdServers, o.job.WithoutAds, o.job.Lessons = servers, !getsAds, q.lessons.All()
		progress := q.crawl.Progress()
		o.needs, o.needsHere, o.notBefore = progress.Settled, progress.Settled-progress.Elsewhere, now
	}
	uncommitted := q.readableURLs < o.needsHere
	if uncommitted {
		q.crawl.AwaitCommit()
	}
	return !uncommitted && !now.Before(o.notBefore)
}

// mayCome reports whether a URL that a page has missed is worth waiting for.
func (q *Queue) mayCome(o *openPage, url string) bool {
	prospect := q.crawl.Prospect(url)
	if prospect.Retried {
		if o.Steps == 0 || o.alive != nil {
			return false // The page runs to its end without it, and is loaded again if it comes.
		}
		q.stepAside(o)
	}
	// Once enough is settled the URL may have come, and its host be held for that very reason.
	if prospect.BehindLinks && q.crawl.Progress().Settled < o.expected {
		o.behindLinks = true
	}
	return prospect.MayCome
}

// Rendered takes the reply to a job, which is nil if the call failed. If the page is to wait in its browser, it returns
// a channel that gets false when the page's next job is made, and true if the page is given up.
func (q *Queue) Rendered(now time.Time, job *wire.RenderJob, reply *wire.RenderReply) (dropped <-chan bool) {
	if job == q.control {
		q.controlEnded(now, reply != nil)
		return nil
	}
	i := slices.IndexFunc(q.open, func(o *openPage) bool { return o.job == job })
	if i < 0 {
		return nil
	}
	o := q.open[i]
	o.running, o.failedAt = false, time.Time{}
	if reply == nil {
		o.failedAt, o.pausing = now, true
		q.tried[digest(o.Url)] = true
		q.stall(now)
		q.stepAside(o)
		// A renderer that has too many of the tenant's jobs must read each further one to refuse it. So large ones wait longer.
		o.notBefore = now.Add(min(Retry*time.Duration(1+len(job.Terms.Spec)>>13), Absence))
		return nil
	}
	q.stalled = time.Time{}
	delete(q.tried, digest(o.Url))
	if reply.Unsaved {
		q.open = slices.Delete(q.open, i, i+1)
		q.stepAside(o)
		q.park(o)
		return nil
	}
	page := proto.CloneOf(reply.Page)
	foundBefore := q.found
	learn(&q.lessons, reply)
	q.addFinds(page, reply)
	// A limit drops tiles without a record, so only the holder can tell that what the page still misses will never come.
	progress := q.crawl.Progress()
	isInVain := !reply.GoesOn && progress.DroppedTiles && progress.Exhausted && progress.Settled == o.needs && q.found == foundBefore && page.Steps > o.Steps
	if page.Steps > o.Steps {
		o.since = now
	}
	if reply.Missing > 0 && !isInVain {
		if proto.Equal(page, o.RenderPage) {
			page = o.RenderPage // or there would be two copies
		} else {
			q.put(page)
			q.crawl.Changed()
			q.charge()
		}
		*o = openPage{RenderPage: page, since: o.since, aside: o.aside, expected: o.needs + int64(reply.Missing), notBefore: now.Add(now.Sub(o.since) / 2)}
		if reply.GoesOn {
			o.alive = make(chan bool, 1)
		}
		return o.alive
	}
	if reply.Incomplete || reply.Missing > 0 {
		q.crawl.Warn(crawl.WarnRenderIncomplete, 1, Address(page))
	}
	if reply.Withheld {
		q.crawl.Warn(crawl.WarnClickWithheld, 1, Address(page))
	}
	if reply.Walled {
		q.crawl.Warn(crawl.WarnConsentWall, 1, cmp.Or(TurnedAway(page), Address(page)))
	}
	if page.Uncaptured {
		q.crawl.Warn(crawl.WarnNotCaptured, 1, Address(page))
	}
	q.open, q.finished = slices.Delete(q.open, i, i+1), q.finished+1
	q.stepAside(o)
	q.noteSought(page, reply.Sought)
	q.judge(page, reply.Loaded)
	if reply.Skips[string(crawl.SkipAds)] > 0 && q.crawl.Spec().Ads == crawl.AdsSample {
		q.classOf(page).advertises = true
	}
	q.removePage(page)
	return nil
}

// addFinds takes a reply's links into the frontier, and makes its routes await renders of their own.
func (q *Queue) addFinds(page *wire.RenderPage, reply *wire.RenderReply) {
	from, found := Document(page), q.crawl.AddFinds(page, reply)
	q.found, page.Found = q.found+found, page.Found || found > 0
	for _, route := range reply.Routes {
		q.offerRoute(from.Child(from.URL, crawl.HopLink), route, page.Scripts)
	}
	for _, url := range reply.LinkedRoutes {
		q.offerLinked(from, url, page.Scripts)
	}
}
