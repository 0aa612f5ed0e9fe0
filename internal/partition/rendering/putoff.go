package rendering

// A route is a further page, so one that is found while the crawl is at a limit is put off, as a link is. It returns if the limit is raised.
// So do the pages that wait in the store.

import (
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// putOffRoute counts a route as left out if there is no room for it, since none of them is spilled.
func (q *Queue) putOffRoute(page *wire.RenderPage) {
	if q.bytes > MaxAwaitingBytes {
		q.leaveOut(page)
	} else {
		q.putOff = append(q.putOff, page)
	}
}

func (q *Queue) leaveOut(page *wire.RenderPage) {
	q.crawl.Warn(crawl.WarnNotRendered, 1, page.Url)
	q.removePage(page)
}

// heldByLimit is how many pages do not keep the crawl from ending.
func (q *Queue) heldByLimit() int {
	held := len(q.putOff) + q.spill.pages
	if held == 0 || !q.crawl.Progress().AtLimit {
		return 0
	}
	return held
}

// endPutOff passes on each route that is put off.
func (q *Queue) endPutOff(to func(*wire.RenderPage)) {
	for _, page := range q.putOff {
		to(page)
	}
	q.putOff = nil
}
