package frontier

import (
	"errors"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestANewHolderHasURLsOfEveryHostWhileTheStoreIsAway(t *testing.T) {
	const urls, hosts = 40_000, 16
	withGiant(t, 8<<20, urls, hosts, func(t *testing.T, g giant) {
		done := map[string]bool{}
		finish := func(item Item) {
			if done[item.URL] {
				t.Fatalf("%s is given out twice", item.URL)
			}
			done[item.URL] = true
		}
		// Several fronts are used up, and the first URL of each host is in hand all along.
		for _, host := range g.hosts() {
			g.take(host, 1)
		}
		for range 40 {
			for _, host := range g.hosts() {
				for _, item := range g.take(host, 10) {
					finish(item)
					g.Done(item)
				}
			}
			rest()
			g.commit()
		}

		g.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: errors.New("away")} })
		g.reopen()
		if rest(); len(g.hosts()) != hosts {
			t.Fatalf("%d of %d hosts have URLs", len(g.hosts()), hosts)
		}
		before := len(done)
		for g.Stats().Throttled == "" {
			for _, item := range g.take(g.hosts()[0], 1) {
				finish(item)
				g.Add(item.Entry, linksOf(pageURL(0, 0)))
				g.Done(item)
			}
		}
		if n := len(done) - before; n < 500 || g.Stats().Throttled != crawl.ByStore {
			t.Errorf("it gave %d URLs, and then: %+v", n, g.Stats())
		}

		g.objects.SetHook(nil)
		if g.drain(finish); len(done) != urls || g.Stats().Err != nil {
			t.Errorf("%d of %d URLs were given out: %+v", len(done), urls, g.Stats())
		}
	})
}
