package rendering

import (
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/lessons"
	"github.com/harborlight/fairshare/internal/wire"
)

// learn takes a reply's lessons. Pages that ran at the same time may each have thought itself the first
// to prefetch a route, so it drops from the reply the prefetches that the crawl has already.
func learn(book *lessons.Book, reply *wire.RenderReply) {
	if len(reply.Prefetches) > 0 {
		reply.Links = crawl.Links(reply.Links).Without(func(link crawl.Link) bool {
			key, ok := reply.Prefetches[string(link.URL)]
			return ok && book.Says(key) != "" && book.Says(key) != reply.Lessons[key]
		})
	}
	book.Learn(reply.Lessons)
}
