package frontier

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAnEmbedDoesNotWaitForTheRestOfTheLists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := listedHolder(t, crawl.ScopeHost, 1)
		h.drainCount()
		h.cfg.Store.(*storetest.Store).SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: time.Hour} })
		h.SetLists(append(h.cfg.Lists, &wire.SeedListRef{Id: "list", First: 1, Seeds: 1}), false)
		h.find(crawl.HopEmbed, "http://site0.example/a.png")
		if rest(); !h.Stats().Unread {
			t.Fatal("the second list has been read")
		}
		var breach error
		if len(h.hosts()) == 0 {
			breach = errors.New("the embed waits")
		}
		knownbug.Shows(t, "172", breach)
	})
}

func TestALargeFrontierCountsLinksToOtherHostsWithinSeconds(t *testing.T) {
	const old, hosts = 20_000, 1000
	withGiant(t, 2<<20, old, hosts, func(t *testing.T, g giant) {
		g.Close()
		g.pool.running.Wait()
		g.pool.makeAllLarge()
		g.pool.setDiskLimit(0)
		g.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 200 * time.Millisecond} })
		g.reopen()
		var urls []string
		for page := old; page < old+hosts; page++ {
			urls = append(urls, pageURL(page%hosts, page))
		}
		g.Add(crawl.Entry{}, linksOf(urls...))
		rest()
		g.commit()
		var breach error
		if g.discovered != old+hosts {
			breach = fmt.Errorf("%d of %d links are counted, and %d filed", g.discovered-old, hosts, g.Stats().Filed)
		}
		knownbug.MayShow(t, "171", breach)
	})
}
