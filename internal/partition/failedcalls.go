package partition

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
func (r *renders) inTurn() []*openPage {
	pages := slices.Clone(r.open)
	slices.SortStableFunc(pages, func(a, b *openPage) int { return a.failedAt.Compare(b.failedAt) })
	return pages
}

// passRoom drops the failed jobs whose pause is over, if there is no room beside them.
func (r *renders) passRoom(now time.Time) {
	if r.hasRoomForJob() {
		return
	}
	for _, o := range r.open {
		if o.pausing && !now.Before(o.notBefore) {
			o.job, o.pausing = nil, false
		}
	}
}

// onlyFailing reports whether all open pages are failing, and no other can be opened beside them.
func (r *renders) onlyFailing() bool {
	return (len(r.open) == maxOpenPages || len(r.turns) == 0) && !slices.ContainsFunc(r.open, func(o *openPage) bool { return !o.failing() })
}

// passPlace puts one page back at the end of its queue, if failing pages keep others from being opened.
// It takes the newest, so that renderers which are away for a moment change the order of few pages.
func (r *renders) passPlace(now time.Time) {
	if len(r.turns) == 0 || !r.onlyFailing() {
		return
	}
	putBack := r.missed
	for _, o := range r.open {
		putBack -= missedBytes(o.RenderPage)
	}
	for i, o := range slices.Backward(r.open) {
		if bytes := missedBytes(o.RenderPage); bytes > 0 && putBack+bytes > maxPutBackBytes {
			continue
		}
		// Its successor will be first in turn. Unless another page has been tried meanwhile, newcomers would get all the room.
		triedSince := func(other *openPage) bool { return other != o && !other.failedAt.Before(o.since) }
		if !o.running && !now.Before(o.notBefore) && slices.ContainsFunc(r.open, triedSince) {
			r.open = slices.Delete(r.open, i, i+1) // It stepped aside when it failed.
			r.enqueue(o.RenderPage)
		}
		return
	}
}
