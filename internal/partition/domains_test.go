package partition

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// farms are domains of endless subdomains. Each page links to four more, and embeds an image.
func farms(task *wire.Task) *wire.Result {
	var n, domain int
	if _, err := fmt.Sscanf(task.Url, "http://s%d.d%d.co.uk/page", &n, &domain); err != nil {
		return &wire.Result{}
	}
	var links crawl.LinksBuilder
	for child := 4*n + 1; child <= 4*n+4; child++ {
		links.Add(fmt.Appendf(nil, "http://s%d.d%d.co.uk/page", child, domain), crawl.HopLink)
	}
	links.Add(fmt.Appendf(nil, "http://s%d.d%d.co.uk/image", n, domain), crawl.HopEmbed)
	return &wire.Result{Links: links.Links(), Status: 200, RecordBytes: pageBytes}
}

func farmedWeb(t *testing.T, domains int, memoryBytes int64, limit func(*crawl.Limits)) *sleeper {
	w := &sleeper{troubledWeb: newTroubledWeb(t, 1, 0, func(s *crawl.Spec) {
		s.Seeds, s.Scope.SkipTraps = numbered("http://s0.d%d.co.uk/page", domains), false
		limit(&s.Limits)
	})}
	w.setMemory(memoryBytes)
	w.crash()
	w.site, w.status = farms, func(string, time.Duration) int { return 200 }
	return w
}

// wantOfEachDomain also checks that each page is saved once, and with its image.
func (s *sleeper) wantOfEachDomain(domains, want int) {
	s.t.Helper()
	pages, archived := map[string]int{}, s.archived()
	for url, times := range archived {
		if page, ok := strings.CutSuffix(url, "page"); ok {
			pages[crawl.RegisteredDomain(weburl.Host(url))]++
			if times != 1 || archived[page+"image"] != 1 {
				s.t.Errorf("%s is saved %d times, and its image %d times", url, times, archived[page+"image"])
			}
		}
	}
	for domain, n := range pages {
		if n != want {
			s.t.Errorf("%s has %d pages, want %d", domain, n, want)
		}
	}
	if len(pages) != domains || s.ending == nil {
		s.t.Errorf("%d domains have pages after %v: %v", len(pages), s.elapsed(), s.head.Position)
	}
}

func TestLimitsForEachDomainBoundLinkFarmsExactlyThroughCrashes(t *testing.T) {
	for _, c := range []struct {
		domains, pages int
		memoryBytes    int64
	}{{5, 25, 64 << 20}, {300, 6, 1 << 20}, {2, 400, 1 << 20}} {
		for name, limit := range map[string]func(*crawl.Limits){
			"max_pages_per_domain": func(l *crawl.Limits) { l.MaxPagesPerDomain = new(int64(c.pages)) },
			"max_bytes_per_domain": func(l *crawl.Limits) { l.MaxBytesPerDomain = new(int64(c.pages-1)*pageBytes + 1) },
		} {
			synctest.Test(t, func(t *testing.T) {
				w := farmedWeb(t, c.domains, c.memoryBytes, limit)
				for at := 1700 * time.Millisecond; w.ending == nil && at < 10*time.Minute; at += at / 2 {
					if w.runUntil(at); w.ending == nil {
						w.crash()
					}
				}
				w.wantOfEachDomain(c.domains, c.pages)
				left, position := int64(c.domains*(1+3*c.pages)), w.head.Position
				if position.Failed != left || position.Skips[name] != left || position.Warnings[0].Code != string(crawl.WarnDomainLimit) || position.Warnings[0].Count != left {
					t.Errorf("%s: want %d links left out: %v", name, left, position)
				}
				if len(w.p.hosts.queue.domains.byName) > len(w.p.hosts.queue.hosts) {
					t.Errorf("%s: %d domains have outlasted their hosts", name, len(w.p.hosts.queue.domains.byName))
				}
				t.Log(name, c, w.elapsed(), len(w.log))
			})
		}
	}
}

func TestALimitForDomainsThatIsSetLaterCountsWhatWasSavedBefore(t *testing.T) {
	const domains, pages = 100, 30
	synctest.Test(t, func(t *testing.T) {
		w := farmedWeb(t, domains, 1<<20, func(*crawl.Limits) {})
		w.latency = time.Second
		for w.p.counts.Saved < 4*domains {
			w.runUntil(w.elapsed() + step)
		}
		w.runUntil(w.elapsed().Truncate(time.Second) + time.Second)
		w.crash()
		w.change(func(s *crawl.Spec) { s.Limits.MaxPagesPerDomain = new(int64(pages)) })
		w.latency = 5 * step
		w.runUntil(10 * time.Minute)
		w.wantOfEachDomain(domains, pages)
	})
}
