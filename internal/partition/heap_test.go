package partition

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

// Each of these crawls makes another part of a partition large. What the heap loses
// when the partition is dropped is what its account should have held.
func TestACrawlsAccountIsNearWhatItKeepsOnTheHeap(t *testing.T) {
	const article = "/news/2026/the-council-has-voted-on-the-harbour-bridge"
	linkingTo := func(format string, n int) func(*wire.Task) *wire.Result {
		return index(crawl.HopLink, numbered(format, n)...)
	}
	for name, setUp := range map[string]func(*troubledWeb){
		"a small frontier": func(w *troubledWeb) { w.site = linkingTo("http://h0.test"+article+"-%d", 3000) },
		"a spilled one":    func(w *troubledWeb) { w.site = linkingTo("http://h0.test"+article+"-%d", 30_000) },
		"many hosts": func(w *troubledWeb) {
			w.site = linkingTo("http://h%d.test"+article, 3000)
			w.spec.Politeness.DelayMS = 15_000
		},
		"hosts in trouble": func(w *troubledWeb) {
			w.site = linkingTo("http://h%d.test"+article, 2000)
			w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, article), 500) }
		},
		"many seeds": func(w *troubledWeb) {
			w.spec.Scope.Kind, w.spec.Seeds = crawl.ScopePrefix, numbered("http://h0.test/%d"+strings.Repeat("x", 900)+"/", 1000)
		},
		"long robots.txt": func(w *troubledWeb) {
			site := linkingTo("http://h%d.test"+article, 300)
			rules := robots.Parse([]byte("user-agent: *\n" + strings.Join(numbered("disallow: /private/%d/", 500), "\n"))).Encode()
			w.site = func(task *wire.Task) *wire.Result {
				if task.Robots {
					return &wire.Result{RobotsRules: append([]byte(nil), rules...)}
				}
				return site(task)
			}
		},
		"pages that await renders": func(w *troubledWeb) {
			site := linkingTo("http://h0.test"+article+"-%d", 2000)
			w.spec.Render, w.spec.Politeness.DelayMS = crawl.RenderAll, 0
			w.spec.Politeness.Connections = 32
			w.renderer = func(*wire.RenderJob) *wire.RenderReply { return nil }
			w.site = func(task *wire.Task) *wire.Result {
				result := site(task)
				result.Scripts = 1
				return result
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newTroubledWeb(t, 1, 1000, nil)
				w.status = func(string, time.Duration) int { return 200 }
				setUp(w)
				for w.crash(); w.elapsed() < 20*time.Second; w.tick() {
					time.Sleep(step) // for the frontier's background work
				}
				synctest.Wait()
				w.commit()
				w.p.Demand(w.now)
				charged, before := w.memory.Used(), liveHeapBytes()
				w.p.frontier.Close()
				time.Sleep(time.Second)
				// The gate is the leader's, so it is not told.
				w.p, w.head, w.spec = nil, &wire.Head{Token: w.head.Token}, crawl.DefaultSpec()
				w.spec.Seeds = []string{"http://h0.test/"}
				w.takeOver()
				kept := before - liveHeapBytes()
				t.Logf("it kept %d KiB, and was charged for %d", kept>>10, charged>>10)
				if kept > charged*3/2 || charged > 2*kept {
					t.Error("its account is far from that")
				}
			})
		})
	}
}
