package crawls

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestNoFailureLendsItsWayToOneThatWasAskedForOtherwise(t *testing.T) {
	const home, ad, many = "https://a.test/", "https://ads.test/ad", 10_000
	var w retryWays
	old := &crawl.Spec{Session: &crawl.Session{Cookies: []crawl.SessionCookie{{Name: "sid"}}}}
	way := func(path string) crawl.Way {
		return (&crawl.Retry{Guests: 1, Ways: w.byOrigin, Referers: w.referers}).WayTo(crawl.Entry{URL: home + path})
	}
	w.note(old, &index.Entry{URL: home + "a/1", Hops: "E", Via: home, Cookie: "app=a"})
	w.note(old, &index.Entry{URL: home + "b/1", Hops: "EE", Via: ad, Cookie: "app=b"})
	if a, b := way("a/1"), way("b/1"); a.Referer != home || a.Cookie != "app=a" || b.Referer != ad || b.Cookie != "app=b" {
		t.Errorf("the ways are %+v and %+v", a, b)
	}
	for i := range many {
		w.note(old, &index.Entry{URL: fmt.Sprint(home, "b/", i), Hops: "EE", Via: ad})
	}
	if last := way(fmt.Sprint("b/", many-1)); last.Referer != "" || len(w.referers) == many {
		t.Errorf("beyond the bound the way is %+v, and %d are kept", last, len(w.referers))
	}
}
