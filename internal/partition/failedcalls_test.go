package partition

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/wire"
)

// So many long seeds leave room for one call, and for two.
const roomForOne, roomForTwo = 300, 200

// A failingBench has pages of which no two are of one class, and seeds that only make its calls large.
type failingBench struct {
	*bench
	bad      int            // the calls of the first so many pages to be asked about always fail
	remember int            // but only once they remember a URL of so many bytes, if any
	away     bool           // all calls fail
	order    map[string]int // in which the pages were first asked about
	rendered int
	failures []time.Time
}

func newFailingBench(t *testing.T, pages, longSeeds int) *failingBench {
	b := &failingBench{order: map[string]int{}, bench: newScriptedBench(t, pages-1, func(spec *crawl.Spec) {
		spec.Render = crawl.RenderAll
		spec.Seeds = append(spec.Seeds, numbered("http://pad.example/%d?"+strings.Repeat("x", 2000), longSeeds)...)
	})}
	site := b.site
	b.site = func(task *wire.Task) *wire.Result {
		if strings.Contains(task.Url, "pad.example") {
			return &wire.Result{Status: 404}
		}
		result := site(task)
		result.Scripts = digest(task.Url)
		return result
	}
	b.renderer, b.rendererWorks = b.render, func() bool { return !b.away }
	return b
}

func (b *failingBench) render(job *wire.RenderJob) *wire.RenderReply {
	page := job.Page
	if _, ok := b.order[page.Url]; !ok {
		b.order[page.Url] = len(b.order)
	}
	switch bad := b.order[page.Url] < b.bad; {
	case bad && b.remember > 0 && page.Steps == 0:
		page.Steps, page.Missed = 1, []string{"http://never.test/" + strings.Repeat("x", b.remember)}
		return &wire.RenderReply{Page: page, Missing: 1}
	case bad || b.away:
		b.failures = append(b.failures, b.now)
		return nil
	}
	b.rendered++
	page.Steps++
	return &wire.RenderReply{Page: page}
}

// step also checks the bounds on memory. It needs synctest, so that no time passes while the frontier works in the background.
func (b *failingBench) step() {
	time.Sleep(100 * time.Millisecond)
	b.stepMissing()
	use := b.p.intake.renders.Use()
	if use.OpenPages > rendering.MaxOpenPages || use.Jobs > 1 && use.JobBytes > rendering.MaxAwaitingBytes || use.PutBackBytes > 2*rendering.MaxAwaitingBytes {
		b.t.Fatalf("%d pages are open, their jobs have %d bytes, and other pages remember %d", use.OpenPages, use.JobBytes, use.PutBackBytes)
	}
}

func (b *failingBench) finish() {
	for steps := 0; b.ending == nil; steps++ {
		if b.step(); steps == 20_000 {
			b.t.Fatal("the crawl has not ended")
		}
	}
}

// wantRendered also wants a warning of each bad page.
func (b *failingBench) wantRendered(pages int) {
	b.t.Helper()
	warned := 0
	for _, w := range b.head.Position.Warnings {
		if w.Code == string(crawl.WarnNotRendered) {
			warned = int(w.Count)
		}
	}
	if b.rendered != pages || warned != b.bad {
		b.t.Errorf("%d of %d pages were rendered beside %d whose calls fail, and it warns of %d", b.rendered, pages, b.bad, warned)
	}
}

// Each call carries the crawl's terms. If those are large, only one fits.
func TestAPageWhoseCallsKeepFailingHoldsUpNoOtherInACrawlOfManySeeds(t *testing.T) {
	const others = 23
	for _, longSeeds := range []int{roomForTwo, roomForOne} {
		synctest.Test(t, func(t *testing.T) {
			b := newFailingBench(t, 1+others, longSeeds)
			b.bad = 1
			b.finish()
			b.wantRendered(others)
		})
	}
}

func TestFailingPagesThatFillTheRoomOrAllPlacesHoldUpNoOther(t *testing.T) {
	const others = 23
	for name, c := range map[string]struct{ longSeeds, bad, remember int }{
		"the room for two calls":      {roomForTwo, 2, 0},
		"the room for ten calls":      {50, 12, 0},
		"all places":                  {0, rendering.MaxOpenPages, 0},
		"all places, many times over": {0, 100, 0},
		"all places, in later rounds": {0, 40, 1000},
		"the room and all places":     {roomForOne, rendering.MaxOpenPages + 4, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newFailingBench(t, c.bad+others, c.longSeeds)
				b.bad, b.remember = c.bad, c.remember
				b.finish()
				b.wantRendered(others)
			})
		})
	}
}

// Two bad pages take turns in the last place, and each comes to it as one that has not failed.
func TestPagesThatFailedWhileRenderersWereAwayGetTheirTurnAgain(t *testing.T) {
	const good = rendering.MaxOpenPages - 1
	synctest.Test(t, func(t *testing.T) {
		b := newFailingBench(t, good+2, roomForOne)
		b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
			n, known := b.order[job.Page.Url]
			b.away = !known || n >= good
			return b.render(job)
		}
		b.finish()
		b.bad = 2
		b.wantRendered(good)
	})
}

func TestPassingRoomOnMakesNoMoreCallsToRenderersThatAreAway(t *testing.T) {
	const pages = 60
	for _, c := range []struct {
		longSeeds, calls int
		pause            time.Duration
	}{{0, rendering.MaxOpenPages, rendering.Retry}, {50, 10, rendering.Absence}, {roomForTwo, 2, rendering.Absence}, {roomForOne, 1, rendering.Absence}} {
		synctest.Test(t, func(t *testing.T) {
			b := newFailingBench(t, pages, c.longSeeds)
			for b.away = true; len(b.failures) < 2*pages && len(b.failures) < 30*c.calls; {
				if b.step(); b.ending != nil {
					t.Fatalf("with %d long seeds it gave up after %d calls", c.longSeeds, len(b.failures))
				}
			}
			for i, at := range b.failures[c.calls:] {
				if took := at.Sub(b.failures[i]); took < c.pause {
					t.Fatalf("with %d long seeds it made %d calls in %v", c.longSeeds, c.calls+1, took)
				}
			}
			b.away = false
			b.finish()
			b.wantRendered(pages)
		})
	}
}

// A job waits for the commit of what was settled when it was made. If it were made anew all the time, it would never be sent.
func TestFailedCallsAreRepeatedWhileACrawlOfManySeedsIsFetching(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newFailingBench(t, 2000, roomForOne)
		b.change(func(spec *crawl.Spec) { spec.Politeness.DelayMS = 500 })
		b.away = true
		for step := range 400 {
			if synctest.Wait(); step%2 == 0 {
				b.commit()
			}
			b.visit()
			b.advance(time.Second)
		}
		if len(b.failures) < 25 {
			t.Errorf("it made %d calls in 400 s", len(b.failures))
		}
	})
}

func TestAPageIsTriedAlthoughAnothersCallsHaveFailedForAllOfEmbedWait(t *testing.T) {
	b := newScriptedBench(t, 1, func(spec *crawl.Spec) { spec.Politeness.DelayMS, spec.Limits.EmbedWaitS = 30_000, new(int64(10)) })
	rounds := b.browsing(func(string) []string { return nil })
	browsing := b.renderer
	b.rendererWorks = func() bool { return true }
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		if job.Page.Path == "" {
			return nil
		}
		return browsing(job)
	}
	if b.runToEnd(); rounds["http://h0.test/1"] != 1 {
		t.Error("the last page was given up unasked")
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnNotRendered: 1})
}

// There is always a page that has not been tried, and a call can take minutes to fail.
func TestRenderersThatAreListedButNeverAnswerKeepNoCrawlBeyondEmbedWait(t *testing.T) {
	const pages, wait = 40, time.Minute
	for name, c := range map[string]struct {
		longSeeds int
		takes     time.Duration
	}{
		"calls time out":                {0, 5 * time.Minute},
		"one call fits, and is refused": {roomForOne, 0},
		"one call fits, and times out":  {roomForOne, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newFailingBench(t, pages, c.longSeeds)
				b.change(func(spec *crawl.Spec) { spec.Limits.EmbedWaitS = new(int64(wait / time.Second)) })
				b.away, b.bad = true, pages
				for len(b.failures) == 0 || !b.p.frontier.Stats().Exhausted {
					b.step()
				}
				began, calls := b.now, map[*wire.RenderJob]time.Time{}
				for b.ending == nil && b.now.Sub(began) < 2*time.Hour {
					b.now = b.now.Add(time.Second)
					tick, _ := b.p.Tick(b.now)
					for _, call := range tick.Renders {
						calls[call] = b.now.Add(c.takes)
					}
					for job, ends := range calls {
						if !b.now.Before(ends) {
							b.p.Rendered(b.now, job, nil)
							delete(calls, job)
						}
					}
					b.commit()
				}
				if took := b.now.Sub(began); took > wait+3*time.Second || b.now.Sub(b.failures[0]) < wait {
					t.Errorf("it waited for %v", took)
				}
				b.wantRendered(0)
			})
		})
	}
}

func TestFailingPagesThatRememberManyURLsHoldUpNoOther(t *testing.T) {
	const others = 5
	for _, c := range []struct {
		bad, remember int
		crowded       bool
	}{{2 * rendering.MaxOpenPages, 8 << 10, false}, {36, 64 << 10, false}, {36, 64 << 10, true}} {
		synctest.Test(t, func(t *testing.T) {
			b := newFailingBench(t, c.bad+others, 0)
			if b.bad, b.remember = c.bad, c.remember; c.crowded {
				b.hoard("")
			}
			b.finish()
			b.wantRendered(others)
		})
	}
}

func TestPagesWhoseCallsFailForAllOfEmbedWaitHoldUpNoOther(t *testing.T) {
	const bad, others = 50, 5
	synctest.Test(t, func(t *testing.T) {
		b := newFailingBench(t, bad+others, roomForOne)
		b.bad = bad
		b.finish()
		b.wantRendered(others)
	})
}
