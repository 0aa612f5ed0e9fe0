package rendering

// A link can name a route of another document, such as /catalogue/#/record/7. Only the archive knows whether the crawl has
// saved that document yet. So a renderer is asked at once. If it says no, the route is parked until the document is saved.
// A parked route holds no place among the open pages, and does not keep the crawl from ending.

import (
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxParkedBytes has room for about 5,000 routes. They are in no spill.
const maxParkedBytes = MaxAwaitingBytes

// parked are the routes whose documents are not saved. The log has them as pages that wait, so a new holder asks again.
type parked struct {
	byDocument               map[string][]*wire.RenderPage
	parkedPages, parkedBytes int // The bytes do not count in stored.bytes meanwhile.
}

// offerLinked takes a URL with a route, to which a page links.
func (q *Queue) offerLinked(from crawl.Entry, url string, scripts uint64) {
	document, route := crawl.SplitRoute(url)
	page := routeOf(from.Child(document, crawl.HopLink), route, max(scripts, 1))
	page.Linked = true
	if _, expected := q.renderers(); !expected {
		return // The document has the warning, if it needs one.
	} else if !q.crawl.Has(page) { // Another part saves the document, and would never tell.
		q.warnUnrendered(page)
		return
	}
	q.offerOnce(page)
}

// park takes an open page whose document the archive has lacked.
func (q *Queue) park(o *openPage) {
	page, document := o.RenderPage, Document(o.RenderPage).URL
	switch {
	case o.documentCame:
		q.enqueue(page)
	case q.parkedBytes > q.bound(maxParkedBytes):
		q.leaveOut(page)
	default:
		if q.byDocument == nil {
			q.byDocument = map[string][]*wire.RenderPage{}
		}
		q.byDocument[document] = append(q.byDocument[document], page)
		q.countParked(page, +1)
		q.crawl.Changed()
	}
}

func (q *Queue) countParked(page *wire.RenderPage, sign int) {
	q.parkedPages += sign
	q.parkedBytes += sign * awaitingBytes(page)
	q.bytes -= sign * awaitingBytes(page)
}

// unpark takes the URL of a document that is being saved.
func (q *Queue) unpark(document string) {
	for _, o := range q.open {
		o.documentCame = o.documentCame || o.Linked && Document(o.RenderPage).URL == document
	}
	for _, page := range q.byDocument[document] {
		q.countParked(page, -1)
		q.enqueue(page)
	}
	delete(q.byDocument, document)
}

func (q *Queue) unparkAll() {
	for document := range q.byDocument {
		q.unpark(document)
	}
}
