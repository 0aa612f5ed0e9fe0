package partition

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// illustrated is an endless site. Each page has ten links and then some images, which lie at imageHost.
func illustrated(imageHost string) (site func(*wire.Task) *wire.Result, images func(page int) []string) {
	images = func(page int) (urls []string) {
		for i := range 1 + page%5 {
			urls = append(urls, fmt.Sprintf("http://%s/image%d-%d", imageHost, page, i))
		}
		return urls
	}
	return func(task *wire.Task) *wire.Result {
		var n int
		var links crawl.LinksBuilder
		if _, err := fmt.Sscanf(task.Url, "http://h0.test/%d", &n); err == nil {
			for child := 10*n + 1; child <= 10*n+10; child++ {
				links.Add(fmt.Appendf(nil, "http://h0.test/%d", child), crawl.HopLink)
			}
			for _, url := range images(n) {
				links.Add([]byte(url), crawl.HopEmbed)
			}
		}
		return &wire.Result{Links: links.Links(), Status: 200}
	}, images
}

func TestWithMaxPagesNineInTenPagesHaveAllTheirEmbeds(t *testing.T) {
	for _, imageHost := range []string{"h0.test", "cdn.test"} {
		for _, pace := range []crawl.Politeness{{Connections: 1, DelayMS: 1000}, {Connections: 16}} {
			const limit = 200
			b := newBench(t, func(s *crawl.Spec) {
				s.Limits.MaxPages, s.Politeness.Connections, s.Politeness.DelayMS = new(int64(limit)), pace.Connections, pace.DelayMS
			})
			site, images := illustrated(imageHost)
			b.site = site
			b.runThroughCrashes(1)
			saved, pages, whole := b.archived(), 0, 0
			for url := range saved {
				var n int
				if _, err := fmt.Sscanf(url, "http://h0.test/%d", &n); err == nil {
					pages++
					if !slices.ContainsFunc(images(n), func(image string) bool { return saved[image] == 0 }) {
						whole++
					}
				}
			}
			t.Logf("images at %s, %d connections: %d of %d pages are whole", imageHost, pace.Connections, whole, pages)
			if len(saved) != limit || b.head.Position.Saved != limit || 10*whole < 9*pages {
				t.Errorf("%d URLs were saved", len(saved))
			}
		}
	}
}

func TestLinksDoNotWaitForEverForEmbedsThatCannotBeHad(t *testing.T) {
	for name, robots := range map[string]string{"forbidden": "0\n-/\n", "too slow": "60000\n"} {
		const limit = 100
		b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxPages, s.Limits.EmbedWaitS = new(int64(limit)), new(int64(5)) })
		site, _ := illustrated("cdn.test")
		b.site = func(task *wire.Task) *wire.Result {
			if strings.HasPrefix(task.Url, "http://cdn.test/robots") {
				return &wire.Result{RobotsRules: []byte(robots)}
			}
			return site(task)
		}
		began := b.now
		b.runToEnd()
		if took := b.now.Sub(began); b.head.Position.Saved != limit || took > 10*time.Minute {
			t.Errorf("%s: it took %v to reach %v", name, took, b.head.Position)
		}
	}
}

// A host is forgotten between its seed's result and the frontier's report of the links, and its embeds must be too.
func TestTheRoomKeptForEmbedsIsFreeOnceTheyAreSaved(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxPages = new(int64(20)) })
	site, _ := illustrated("h0.test")
	b.site = func(task *wire.Task) *wire.Result {
		if task.Url == b.spec.Seeds[0] {
			return site(task)
		}
		return tree(100, 1)(task)
	}
	if b.runToEnd(); b.head.Position.Saved != 20 {
		t.Errorf("it ended at %v", b.head.Position)
	}
}

func TestACrawlThatHasSpilledEndsAtMaxPagesWithItsPagesWhole(t *testing.T) {
	long.Only(t)
	const limit, linksEach = 40_000, 200
	for _, c := range []struct {
		imageHost string // if it is not the page's
		images    int
		hosts     int
	}{{"", 10, 1}, {"", 100, 1}, {"cdn.test", 100, 1}, {"", 30, 40}, {"", 30, 1000}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, func(s *crawl.Spec) {
				s.Limits.MaxPages, s.Politeness.Connections, s.Politeness.DelayMS = new(int64(limit)), 16, 0
				for n := 1; n < c.hosts; n++ {
					s.Seeds = append(s.Seeds, fmt.Sprintf("http://h%d.test/0", n))
				}
			})
			images := map[string][]string{}
			b.site = func(task *wire.Task) *wire.Result {
				var links crawl.LinksBuilder
				for n := 0; n < linksEach && !task.Robots && !strings.HasSuffix(task.Url, ".png"); n++ {
					if links.Add(fmt.Appendf(nil, "http://h%d.test/%d-%d", (int(task.Id)*linksEach+n)%c.hosts, task.Id, n), crawl.HopLink); n < c.images {
						images[task.Url] = append(images[task.Url], fmt.Sprintf("http://%s/%d-%d.png", cmp.Or(c.imageHost, weburl.Host(task.Url)), task.Id, n))
						links.Add([]byte(images[task.Url][n]), crawl.HopEmbed)
					}
				}
				return &wire.Result{Links: links.Links(), Status: 200}
			}
			for step := 0; b.ending == nil && step < 100_000; step++ {
				time.Sleep(10 * time.Millisecond) // The sieve rests for a hundred visits.
				b.advance(10 * time.Millisecond)
				b.visit()
				b.commit()
			}
			saved, lacking := b.archived(), 0
			for _, urls := range images {
				if slices.ContainsFunc(urls, func(url string) bool { return saved[url] == 0 }) {
					lacking++
				}
			}
			if len(saved) != limit || lacking > 5 || !b.p.frontier.Stats().Spilled {
				t.Errorf("%v: %d URLs were saved, and %d of %d pages lack images", c, len(saved), lacking, len(images))
			}
		})
	}
}

func TestUnderMaxPagesAHostIsAskedWhileAnAddedListIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxPages, s.Politeness.DelayMS = new(int64(1e6)), 0 })
		b.site = func(task *wire.Task) *wire.Result {
			var links crawl.LinksBuilder
			for n := 0; n < 100 && !task.Robots && !strings.HasSuffix(task.Url, ".png"); n++ {
				links.Add(fmt.Appendf(nil, "http://h0.test/%d-%d", task.Id, n), crawl.HopLink)
				links.Add(fmt.Appendf(nil, "http://h0.test/%d-%d.png", task.Id, n), crawl.HopEmbed)
			}
			return &wire.Result{Links: links.Links(), Status: 200}
		}
		saves := func(pages int64) bool {
			for step := 0; b.p.hosts.queue.reserve.pages < pages && step < 1000; step++ {
				time.Sleep(10 * time.Millisecond)
				b.advance(10 * time.Millisecond)
				b.visit()
			}
			return b.p.hosts.queue.reserve.pages >= pages
		}
		saves(1)
		b.addSeeds("http://h1.test/")
		b.store.SetHook(func(c storetest.Call) (fault storetest.Fault) {
			if c.Op == storetest.Get {
				fault.Delay = time.Hour
			}
			return fault
		})
		if b.change(func(*crawl.Spec) {}); !saves(100) || !b.p.frontier.Stats().Unread {
			t.Errorf("it has saved %d pages: %+v", b.p.hosts.queue.reserve.pages, b.p.frontier.Stats())
		}
	})
}

func TestACrawlSaysHowManyEmbedsMaxPagesHasLeftUnfetched(t *testing.T) {
	for limit, want := range map[int64]map[crawl.WarningCode]int64{4: {crawl.WarnEmbedsLeft: 7}, 11: nil} {
		b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxPages = &limit })
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url != b.spec.Seeds[0] {
				return &wire.Result{}
			}
			return withStatus(200, linking(crawl.HopEmbed, numbered("http://h0.test/%d.png", 10)...))
		}
		b.runToEnd()
		b.wantWarningCounts(want)
	}
}

func TestUnderASmallMaxPagesACrawlEndsWithWholePagesBeforeItsListsAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, lists = 60, 12
		b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxPages, s.Politeness.DelayMS = new(int64(limit)), 0 })
		b.site = func(task *wire.Task) *wire.Result {
			if task.Robots || strings.HasSuffix(task.Url, ".png") {
				return &wire.Result{}
			}
			return withStatus(200, linking(crawl.HopEmbed, numbered(task.Url+"-%d.png", 2)...))
		}
		for n := range lists { // Each is a batch of the sieve.
			b.addSeeds(numbered(fmt.Sprintf("http://h0.test/%d/%%d", n), 4<<n)...)
			b.lists[n].First = 10 << (2 * n)
		}
		b.store.SetHook(func(c storetest.Call) (fault storetest.Fault) {
			if c.Op == storetest.Get {
				fault.Delay = 10 * time.Second
			}
			return fault
		})
		b.change(func(*crawl.Spec) {})
		for step := 0; b.ending == nil && step < 10_000; step++ {
			time.Sleep(100 * time.Millisecond)
			b.advance(100 * time.Millisecond)
			b.visit()
			b.commit()
		}
		b.store.SetHook(nil)
		images := 0
		for url := range b.archived() {
			images += strings.Count(url, ".png")
		}
		if at := b.head.Position; at.Saved != limit || images != limit/3*2 || at.SeedsRead >= b.lists[lists-1].First {
			t.Errorf("it has saved %d URLs, of which %d are images, and read %d seeds", at.Saved, images, at.SeedsRead)
		}
	})
}

func TestMaxPagesLeavesPagesWholeIfLinksOrEmbedsRedirect(t *testing.T) {
	const limit, hosts = 2000, 4
	for _, moved := range []string{"page", "image"} {
		b := newBench(t, func(s *crawl.Spec) {
			ignoringRobots(s)
			s.Seeds, s.Limits.MaxPages, s.Politeness.DelayMS = numbered("http://h%d.test/", hosts), new(int64(limit)), 0
		})
		images, n := map[string][]string{}, 0
		b.site = func(task *wire.Task) *wire.Result {
			if to, ok := strings.CutSuffix(task.Url, "?moved"); ok {
				return b.redirecting(task, to, "seen=1")
			}
			var links crawl.LinksBuilder
			for i := 0; i < 4 && !strings.Contains(task.Url, "image"); i++ {
				n++
				urls := map[string]string{"page": fmt.Sprint(b.spec.Seeds[i], "page", n), "image": fmt.Sprint(b.spec.Seeds[0], "image", n)}
				images[task.Url] = append(images[task.Url], urls["image"])
				if n%3 > 0 {
					urls[moved] += "?moved"
				}
				links.Add([]byte(urls["page"]), crawl.HopLink)
				links.Add([]byte(urls["image"]), crawl.HopEmbed)
			}
			return &wire.Result{Links: links.Links(), Status: 200}
		}
		b.runToEnd()
		saved, lacking := b.archived(), 0
		for _, urls := range images {
			if slices.ContainsFunc(urls, func(url string) bool { return saved[url] == 0 }) {
				lacking++
			}
		}
		t.Logf("%ss redirect: %d of %d pages lack images", moved, lacking, len(images))
		if b.head.Position.Saved != limit || lacking > 10 {
			t.Errorf("it has saved %d URLs", b.head.Position.Saved)
		}
	}
}
