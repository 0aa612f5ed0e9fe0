package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

// A simulatedBrowser runs the pages of scripted sites, since Chromium cannot run on this clock. A page
// requests its leaves one after another, each in answer to the last, and only then shows its links.
// So a load that is lost, or that goes on too early and is not repeated, loses pages for good.
type simulatedBrowser struct {
	c     *cluster
	pages *browsedPages
}

// browsedPages counts what a cluster's browsers do.
type browsedPages struct {
	loads, waits, waiting atomic.Int64
	urls                  sync.Map
	memoryBytes           atomic.Int64 // that each keeps while it waits
}

func (b simulatedBrowser) wait(page browser.Page, soFar browser.Result) error {
	b.pages.waits.Add(1)
	b.pages.waiting.Add(1)
	defer b.pages.waiting.Add(-1)
	return page.Wait(browser.Wait{Result: soFar, MemoryBytes: b.pages.memoryBytes.Load()})
}

func (simulatedBrowser) Close() {}

func (b simulatedBrowser) Render(ctx context.Context, page browser.Page, saved browser.Archive) (result browser.Result, _ error) {
	read := func(url string) (string, error) {
		response, err := saved.Open(ctx, url)
		if err != nil {
			return "", err
		}
		text, err := io.ReadAll(response)
		return string(text), err
	}
	text, err := read(page.URL)
	if err != nil || !wait.Sleep(ctx, b.c.dice.between(20*ms, 200*ms)) {
		return result, errors.Join(err, ctx.Err())
	}
	if !strings.Contains(text, "<script>") { // It is the empty page of a control.
		return result, nil
	}
	b.pages.loads.Add(1)
	b.pages.urls.Store(page.Crawl+page.URL, true)
	var index, n int
	if _, err := fmt.Sscanf(text[strings.Index(text, "<script>"):], "<script>show(%d, %d)", &index, &n); err != nil {
		return result, err
	}
	s := b.c.web.sites[index]
	links := []browser.Link{{URL: s.url(n / fanOut), Hop: crawl.HopLink}}
	for _, child := range s.children(n) {
		if len(s.children(child)) > 0 {
			links = append(links, browser.Link{URL: s.url(child), Hop: crawl.HopLink})
			continue
		}
		kind := s.kind(child)
		miss := browser.Miss{URL: s.url(child), Again: kind != forbidden && kind != unreachable && kind != optional} // A visitor's browser goes on without those too.
		_, err := read(miss.URL)
		if errors.Is(err, browser.ErrMissing) && miss.Again && page.Wait != nil {
			if err := b.wait(page, browser.Result{Missed: []browser.Miss{miss}, Answered: result.Answered}); err != nil {
				return result, err
			}
			_, err = read(miss.URL)
		}
		switch {
		case errors.Is(err, browser.ErrMissing):
			if result.Missed = append(result.Missed, miss); miss.Again {
				return result, nil
			}
		case err != nil && !errors.Is(err, browser.ErrRefused):
			return result, err
		default:
			result.Answered++
		}
	}
	result.Links = links
	return result, nil
}

func (c *cluster) newRenderer(p *process, server *rpctest.Server) (run func() error) {
	cfg := renderer.Config{Name: p.node, Advertise: p.node + nodePort, Browsers: 3, Log: c.log.With("node", p.id)}
	for _, node := range c.coordinators {
		cfg.Join = append(cfg.Join, node+apiPort)
	}
	return func() error {
		r, err := renderer.New(p.ctx, cfg, renderer.Parts{
			Store: c.storeOf(p), Network: c.net.From(p.id), Server: server,
			StartBrowser: func(context.Context) (renderer.Browser, error) { return simulatedBrowser{c, &c.browsed}, nil },
		})
		if err != nil {
			return err
		}
		return r.Announce(p.ctx)
	}
}

func TestSitesThatScriptsBuildAreCompleteAmidAStormOfFaults(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, func(r *run) {
		r.mu.Lock()
		r.renderers = pick(r.dice, []string{"r0"}, []string{"r0", "r1"})
		r.mu.Unlock()
		for _, node := range r.renderers {
			r.start(node)
		}
		r.sleep(2 * second) // until the cluster has them
		for _, s := range r.web.sites {
			s.scripted, s.pages = true, min(s.pages, 300)
		}
		for _, u := range r.users {
			u.spec.Render, u.judgeMore = pick(r.dice, crawl.RenderAuto, crawl.RenderAll), u.judgeRenderWarnings
		}
	}, func(r *run, d *dice) {
		crashRenderer := fault{"a renderer crashes", func(c *cluster, d *dice) { c.crash(d, pick(d, c.renderers...)) }}
		faults := stormFaults()
		for range len(faults) / 4 {
			faults = append(faults, crashRenderer, faults[0])
		}
		r.storm(d, faults)
	})
}

// renderAllSites gives a run one renderer, and sites that scripts build.
func renderAllSites(r *run) {
	r.mu.Lock()
	r.renderers = []string{"r0"}
	r.mu.Unlock()
	r.start("r0")
	r.sleep(2 * second)
	for _, s := range r.web.sites {
		s.scripted, s.pages = true, min(s.pages, 100)
	}
	for _, u := range r.users {
		u.spec.Render, u.judgeMore = crawl.RenderAll, u.judgeRenderWarnings
	}
}

// wantNoPageWaiting is for a cluster whose crawls have ended.
func (r *run) wantNoPageWaiting() {
	r.sleep(30 * second)
	if r.browsed.waits.Load() == 0 || r.browsed.waiting.Load() != 0 {
		r.breach("pages have waited %d times, and %d still keep a browser", r.browsed.waits.Load(), r.browsed.waiting.Load())
	}
}

func TestNothingIsLostIfRenderersOrHoldersAreKilledWhilePagesWait(t *testing.T) {
	t.Parallel()
	forSeeds(t, max(2, seeds(t)/8), renderAllSites, func(r *run, d *dice) {
		for kill := range 6 {
			for tries := 0; r.browsed.waiting.Load() == 0 && tries < 1000; tries++ {
				r.sleep(20 * ms)
			}
			nodes := r.renderers
			if kill%2 == 1 {
				nodes = r.workers
			}
			r.during("nodes are killed while pages wait", func() {
				for _, node := range nodes {
					r.process(node).kill()
				}
				r.sleep(d.between(100*ms, 3*second))
				for _, node := range nodes {
					r.start(node)
				}
				r.sleep(10 * second)
			})
		}
		r.awaitCrawls()
		r.wantNoPageWaiting()
	})
}

func TestNothingIsLostIfEveryPageThatWaitsIsEvicted(t *testing.T) {
	t.Parallel()
	forSeeds(t, 2, func(r *run) {
		r.browsed.memoryBytes.Store(1 << 40)
		renderAllSites(r)
	}, func(r *run, _ *dice) {
		r.awaitCrawls()
		r.wantNoPageWaiting()
	})
}

func TestAPageIsLoadedOnceHoweverOftenItWaits(t *testing.T) {
	t.Parallel()
	forSeeds(t, 2, func(r *run) {
		renderAllSites(r)
		r.users = r.users[:1]
		u := r.users[0]
		u.site.pages, u.plan, u.spec.Limits.MaxPages = 30, nil, nil
	}, func(r *run, _ *dice) {
		r.awaitCrawls()
		r.wantNoPageWaiting()
		pages := int64(0)
		for range r.browsed.urls.Range {
			pages++
		}
		if loads := r.browsed.loads.Load(); loads != pages {
			r.breach("%d pages took %d loads", pages, loads)
		}
	})
}

func TestACrawlThatBeginsWhileTheOnlyRendererIsAwayWaitsForIt(t *testing.T) {
	t.Parallel()
	forSeeds(t, 1, func(r *run) {
		r.mu.Lock()
		r.renderers = []string{"r0"}
		r.mu.Unlock()
		r.start("r0")
		r.sleep(2 * second)
		r.process("r0").kill()
		r.sleep(120 * second)
		for _, s := range r.web.sites {
			s.scripted, s.pages = true, min(s.pages, 30)
		}
		for _, u := range r.users {
			u.spec.Render, u.judgeMore = crawl.RenderAuto, u.judgeRenderWarnings
		}
	}, func(r *run, _ *dice) {
		r.during("the renderer is away", func() { r.sleep(90 * second) })
		r.start("r0")
		r.awaitCrawls()
	})
}

func TestNoRenderIsLostToAnOutageOfOursThatOutlastsEveryPatience(t *testing.T) {
	t.Parallel()
	long.Only(t)
	troubles := []trouble{
		{"the store fails", func(*cluster, *dice) condition { return failStore(everyone) }},
		{"the store fails the coordinators", func(c *cluster, _ *dice) condition {
			return failStore(func(node string) bool { return slices.Contains(c.coordinators, node) })
		}},
	}
	forSeeds(t, 2*len(troubles), func(r *run) {
		r.mu.Lock()
		r.renderers = []string{"r0"}
		r.mu.Unlock()
		r.start("r0")
		r.sleep(2 * second)
		r.users = r.users[:1]
		u := r.users[0]
		u.site.scripted, u.site.pages, u.site.large, u.plan, u.spec.Limits.MaxPages = true, 100, -1, nil, nil
		u.spec.Render, u.spec.Limits.EmbedWaitS, u.judgeMore = crawl.RenderAll, new(int64(60)), u.judgeRenderWarnings
	}, func(r *run, d *dice) {
		for len(r.web.requests()) < 20 && r.sleep(100*ms) {
		}
		tr := troubles[r.seed%len(troubles)]
		r.during(tr.name, func() { r.endure(3*time.Minute, tr.draw(r.cluster, d)) })
		r.awaitCrawls()
	})
}

// judgeRenderWarnings allows none, unless max_pages or a cancel has cut the crawl short.
func (u *user) judgeRenderWarnings(final api.Crawl, _, _ map[string]bool) {
	for _, w := range final.Warnings {
		awaited := w.Code == crawl.WarnNeedsBrowser || w.Code == crawl.WarnNotRendered
		if final.Reason == nil && (awaited && final.State != crawl.Cancelled || w.Code == crawl.WarnRenderIncomplete) {
			u.c.breach("%s warns of %s at %s", u.id, w.Code, w.Example)
		}
	}
}
