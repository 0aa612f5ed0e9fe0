package partition

// This file keeps a POST that may change a site from being sent twice, unless a worker crashes.

import (
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/post"
)

// NotRepeated is the detail of such a POST's failure.
const NotRepeated = "the POST got no answer, and is not repeated since it may have changed the site"

// MayChange reports whether a request is a POST that would act again if it were sent again.
func (t *Terms) MayChange(e crawl.Entry) bool {
	if t.Spec.Posts != crawl.PostsAll || e.Details.Get(crawl.Method) == "" {
		return false
	}
	call := post.Call{URL: e.URL, Page: e.Via, Header: http.Header{}, Body: e.Details.Get(crawl.Body)}
	for name, value := range e.Details.Headers() {
		call.Header.Add(name, value)
	}
	return call.Judge() == post.MayChange
}

// failOpenPosts is called before the commit that releases the partition, after which no result counts.
// Each such POST has a visit to itself, so one that is still lent has most likely been sent.
func (p *lender) failOpenPosts(now time.Time) {
	fail := func(l *loan) {
		for id, t := range l.tasks {
			if t.lookup == nil && p.terms.MayChange(t.item.Entry) {
				p.changes.results++
				p.tally.fail(now, p.takeBack(l, id), crawl.FailFetch, NotRepeated)
			}
		}
	}
	fail(p.local)
	for _, l := range p.loans {
		fail(l)
	}
}
