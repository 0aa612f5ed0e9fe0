package rendering

// This file keeps pages whose calls to renderers fail from holding up the others. A failure does not
// say whether the page is at fault or the renderer, so a control asks whether the renderer works. A call that has
// failed keeps its room and its page's place for one pause, which bounds the rate of calls. Then both pass on.

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// controlGap is the time between two controls.
const controlGap = 2 * Retry

// failures is what a queue knows of why its calls go unanswered.
type failures struct {
	stalled time.Time       // since when no renderer has answered about a page; zero if the latest call was
	tried   map[uint64]bool // the pages whose latest call has failed
	absent  bool            // the stall has lasted for Absence

	// waited is the part of the stall in which the crawl had nothing else to do, and no other outage.
	waited   time.Duration
	waitedAt time.Time // up to when that is counted; zero unless it is growing

	control    *wire.RenderJob // that is running
	controlDue time.Time
	worked     time.Time // when a control was last answered
}

func (f *failures) stall(now time.Time) {
	if f.stalled.IsZero() {
		f.stalled, f.controlDue = now, now.Add(controlGap)
		f.waited, f.waitedAt = 0, time.Time{}
	}
}

// nextControl returns a job without a page, if one is due. It has no terms either, and so needs no room.
func (q *Queue) nextControl(now time.Time) *wire.RenderJob {
	if q.stalled.IsZero() || q.control != nil || now.Before(q.controlDue) {
		return nil
	}
	q.control = q.crawl.NewJob()
	q.control.Terms, q.control.ArchiveBytes = nil, q.readableBytes
	return q.control
}

func (f *failures) controlEnded(now time.Time, answered bool) {
	f.control, f.controlDue = nil, now.Add(controlGap)
	if answered {
		f.worked = now
	}
}

// waitedForRenderer reports whether the crawl has nothing else left, and has waited embed_wait_s for an answer about a page.
// While controls are answered, the pages are at fault, so that wait does not end before each has been tried.
func (q *Queue) waitedForRenderer(now time.Time) bool {
	limit, progress := q.crawl.Spec().Limits.EmbedWaitS, q.crawl.Progress()
	if limit == nil || q.stalled.IsZero() || !progress.Exhausted || progress.InOutage {
		q.waitedAt = time.Time{}
		return false
	}
	q.waited, q.waitedAt = q.waited+now.Sub(cmp.Or(q.waitedAt, now)), now
	patience := time.Duration(*limit) * time.Second
	return q.waited > patience && (len(q.tried) >= q.Len() || now.Sub(q.worked.Add(controlGap)) > patience)
}

// failing reports whether the page's latest call failed. That may go on for ever.
func (o *openPage) failing() bool { return !o.failedAt.IsZero() }

// inTurn returns the open pages in the order in which they get room: first those that are not failing, and last the latest to fail.
func (q *Queue) inTurn() []*openPage {
	pages := slices.Clone(q.open)
	slices.SortStableFunc(pages, func(a, b *openPage) int { return a.failedAt.Compare(b.failedAt) })
	return pages
}

// passRoom drops the failed jobs whose pause is over, if there is no room beside them.
func (q *Queue) passRoom(now time.Time) {
	if q.hasRoomForJob() {
		return
	}
	for _, o := range q.open {
		if o.pausing && !now.Before(o.notBefore) {
			o.job, o.pausing = nil, false
		}
	}
}

// onlyFailing reports whether all open pages are failing, and no other can be opened beside them.
func (q *Queue) onlyFailing() bool {
	return (len(q.open) == MaxOpenPages || len(q.turns) == 0) && !slices.ContainsFunc(q.open, func(o *openPage) bool { return !o.failing() })
}

// passPlace puts one page back at the end of its queue, if failing pages keep others from being opened.
// It takes the newest, so that renderers which are away for a moment change the order of few pages.
func (q *Queue) passPlace(now time.Time) {
	if len(q.turns) == 0 || !q.onlyFailing() {
		return
	}
	i := len(q.open) - 1
	o := q.open[i]
	// Its successor will be first in turn. Unless another page has been tried meanwhile, newcomers would get all the room.
	triedSince := func(other *openPage) bool { return other != o && !other.failedAt.Before(o.since) }
	if !o.running && !now.Before(o.notBefore) && slices.ContainsFunc(q.open, triedSince) {
		q.open = slices.Delete(q.open, i, i+1) // It stepped aside when it failed.
		q.enqueue(o.RenderPage)
	}
}
