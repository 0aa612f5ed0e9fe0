package rendering

// This file keeps pages whose calls to renderers fail from holding up the others. A failure does not
// say whether the page is at fault or the renderer, so no page is given up for it. A call that has
// failed keeps its room and its page's place for one pause, which bounds the rate of calls. Then both pass on.

import (
	"slices"
	"time"
)

// maxPutBackBytes bounds the URLs that are remembered by pages which wait to be opened again.
const maxPutBackBytes = 64 << 10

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
	putBack := q.Use().PutBackBytes
	for i, o := range slices.Backward(q.open) {
		if bytes := missedBytes(o.RenderPage); bytes > 0 && putBack+bytes > maxPutBackBytes {
			continue
		}
		// Its successor will be first in turn. Unless another page has been tried meanwhile, newcomers would get all the room.
		triedSince := func(other *openPage) bool { return other != o && !other.failedAt.Before(o.since) }
		if !o.running && !now.Before(o.notBefore) && slices.ContainsFunc(q.open, triedSince) {
			q.open = slices.Delete(q.open, i, i+1) // It stepped aside when it failed.
			q.enqueue(o.RenderPage)
		}
		return
	}
}
