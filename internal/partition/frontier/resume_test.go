package frontier

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAHostOfAPartGoesOnWithItsLinksUntilItsStayIsOver(t *testing.T) {
	const hosts = 5000
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(t, t.TempDir(), 1<<20)
		h := newHolder(t, pool, storetest.New())
		defer pool.Close()
		defer func() { h.Close() }()
		h.cfg.Part = &Part{End: wire.AllBuckets}
		h.reopen()
		h.grow(0, hosts, hosts)
		host := h.hosts()[0]
		resumes := func(path string) bool {
			h.take(host, 1)
			time.Sleep(2 * sweepInterval) // Another host takes its place.
			h.Add(crawl.Entry{URL: "https://" + host + "/"}, linksOf("https://"+host+path))
			time.Sleep(maxRest)
			synctest.Wait()
			return h.InWindow(host) > 0
		}
		if !resumes("/second") {
			t.Fatal("the host waits for the next lap")
		}
		if time.Sleep(servedStay); resumes("/third") {
			t.Error("the host stays for ever")
		}
	})
}
