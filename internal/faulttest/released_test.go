package faulttest

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func TestAReleasedRunShowsExactlyTheEmbedsThatItHasLeftToAWithheldOne(t *testing.T) {
	t.Parallel()
	for _, keepEnded := range []time.Duration{time.Hour, second} {
		policy := upkeep.DefaultPolicy()
		policy.KeepEnded, policy.Grace = keepEnded, 5*second
		inNewsroom(t, policy, func(n *newsroom) {
			const signedIn = onlyNew + `, "headers": {"X-Key": "hush-hush-123456"}`
			o := n.open(outlet{listed: 1, images: 4, shared: 1, articles: 1})
			wantHidden := func(paths ...string) {
				n.Helper()
				for _, path := range paths {
					if answer := n.ask(&n.public, "GET /library/news/2000id_/"+o.url(path), ""); answer.Code != http.StatusNotFound {
						n.Errorf("%s answers %d", path, answer.Code)
					}
				}
			}
			first := n.crawl(o, signedIn)
			n.edit(func() { o.articles++ })
			last := n.crawl(o, signedIn)
			n.await("the runs have retired", func() bool { return keepEnded > second || n.storedBytes("ended/") > 0 })
			wantHidden("/site.css")

			n.call("POST /v1/crawls/"+last.ID+"/release", "", nil)
			n.wantWhole(o, 2, 2)
			wantHidden("/story/1", "/img/1-1.jpg", "/img/1-2.jpg", "/img/1-3.jpg", "/img/1-4.jpg")

			n.move(last, "")
			wantHidden("/site.css")
			n.move(last, "news")
			n.call("DELETE /v1/crawls/"+first.ID, "", nil)
			n.awaitThinned(first)
			n.wantWhole(o, 2, 2)

			n.call("DELETE /v1/crawls/"+last.ID+"/release", "", nil)
			wantHidden("/site.css", "/shared-1.jpg")
		})
	}
}
