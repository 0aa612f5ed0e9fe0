package partition

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/wire"
)

// newScriptedBench has a seed that links to so many pages. All have the same scripts. What those load is in no page.
func newScriptedBench(t *testing.T, pages int, configure func(*crawl.Spec)) *bench {
	b := newBench(t, func(spec *crawl.Spec) {
		spec.Politeness = crawl.Politeness{Connections: 1, Robots: crawl.RobotsIgnore}
		configure(spec)
	})
	b.site = func(task *wire.Task) *wire.Result {
		var urls []string
		for n := 1; n <= pages && task.Path == ""; n++ {
			urls = append(urls, fmt.Sprint("http://h0.test/", n))
		}
		result := linking(crawl.HopLink, urls...)
		result.Status, result.Scripts = 200, 1
		return result
	}
	return b
}

// browsing is a renderer whose pages need these URLs, each only once they have the one before. It counts the rounds.
func (b *bench) browsing(needs func(page string) []string) (rounds map[string]int) {
	rounds = map[string]int{}
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		page, archived := job.Page, b.archived()
		if archived[rendering.Document(page).URL] == 0 {
			b.t.Errorf("%s is rendered before it is committed", page.Url)
		}
		for _, url := range job.Awaited {
			if archived[url] == 0 {
				return &wire.RenderReply{Page: page, Missing: 1}
			}
		}
		rounds[page.Url]++
		page.Steps, page.Missed = page.Steps+1, nil
		for _, url := range needs(page.Url) {
			if archived[url] == 0 {
				page.Missed = []string{url}
				return &wire.RenderReply{Page: page, Missing: 1, Links: linking(crawl.HopEmbed, url).Links}
			}
		}
		return &wire.RenderReply{Page: page}
	}
	return rounds
}

func (b *bench) wantWarningCounts(want map[crawl.WarningCode]int64) {
	b.t.Helper()
	got := map[crawl.WarningCode]int64{}
	for _, w := range b.head.Position.Warnings {
		got[crawl.WarningCode(w.Code)] = w.Count
	}
	if !maps.Equal(got, want) {
		b.t.Errorf("warnings: %v, want %v", got, want)
	}
}

func ownData(page string) []string { return []string{page + ".json", page + ".png"} }

func TestAPageGetsOneRoundForEachStepOfItsScriptsAndNoneWhileItWaits(t *testing.T) {
	b := newScriptedBench(t, 20, func(spec *crawl.Spec) { spec.Politeness.DelayMS = 1000 })
	rounds := b.browsing(ownData)
	b.runToEnd()
	for page, n := range rounds {
		if n != 3 {
			t.Errorf("%s had %d rounds", page, n)
		}
	}
	if len(rounds) != 21 || b.head.Position.Saved != 3*21 {
		t.Errorf("rendered %d pages, and saved %d URLs", len(rounds), b.head.Position.Saved)
	}
	b.wantWarningCounts(nil)
}

func TestNoPageLosesItsRenderWhenHoldersDie(t *testing.T) {
	for life := 3; life < 9; life++ {
		b := newScriptedBench(t, 20, func(spec *crawl.Spec) { spec.Render = crawl.RenderAll })
		b.browsing(ownData)
		for step := 1; b.ending == nil && step < 10_000; step++ {
			b.advance(100 * time.Millisecond)
			if b.visit(); step%life == 0 {
				b.takeOver()
			} else {
				b.commit()
			}
		}
		if b.ending == nil || b.head.Position.Saved != 3*21 {
			t.Errorf("with a new holder after %d steps, it saved %d URLs", life, b.head.Position.Saved)
		}
	}
}

func TestAutoRendersOnlyWhereThatMayFindSomething(t *testing.T) {
	b := newSamplingBench(t, 500, func(*crawl.Spec) {})
	site := b.site
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		result.NeedsBrowser = strings.HasSuffix(task.Url, "/301")
		if strings.HasSuffix(task.Url, "/401") {
			result.Scripts = 2
		}
		return result
	}
	rounds := b.browsing(func(string) []string { return []string{"http://h0.test/shared.js"} })
	b.runToEnd()
	if rounds["http://h0.test/301"] == 0 || rounds["http://h0.test/401"] == 0 {
		t.Error("a blank page, or one with other scripts, was not rendered")
	}
	if want := 1 + rendering.CloseAfter + 500/rendering.SampleEvery; len(rounds) < want || len(rounds) > want+3 {
		t.Errorf("rendered %d pages, want about %d", len(rounds), want)
	}
	b.wantOnlySampling(501, rounds)
}

func TestASeedsRouteIsRenderedHoweverItsDocumentIsSpeltAndInARetry(t *testing.T) {
	given := []string{"http://h0.test", "http://h0.test/#/a", "http://H0.test:80#/b", "http://h1.test/#/c"}
	for name, c := range map[string]struct {
		seeds []string
		retry crawl.Retry
		want  []string
	}{
		"a crawl": {given, crawl.Retry{}, []string{"http://h0.test/", "http://h0.test/#/a", "http://h0.test/#/b", "http://h1.test/", "http://h1.test/#/c"}},
		"a retry": {[]string{"http://h1.test/"}, crawl.Retry{Of: []string{"old"}, Seeds: given}, []string{"http://h1.test/", "http://h1.test/#/c"}},
		"a retry of a seed's target": {
			[]string{"http://h2.test/", "http://h2.test/#/c"}, crawl.Retry{Of: []string{"old"}, Seeds: given}, []string{"http://h2.test/", "http://h2.test/#/c"},
		},
	} {
		b := newScriptedBench(t, 0, func(spec *crawl.Spec) { spec.Seeds, spec.Retry = c.seeds, c.retry })
		rounds := b.browsing(func(string) []string { return nil })
		b.runToEnd()
		if got := slices.Sorted(maps.Keys(rounds)); !slices.Equal(got, c.want) {
			t.Errorf("%s rendered %q, want %q", name, got, c.want)
		}
	}
}

func TestEachRouteIsRenderedOnceAndNeverFetched(t *testing.T) {
	b := newScriptedBench(t, 0, func(spec *crawl.Spec) { spec.Seeds = []string{"http://h0.test/0#/given"} })
	rounds := map[string]int{}
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		rounds[job.Page.Url]++
		return &wire.RenderReply{Page: job.Page, Routes: []string{"#/a", "#!b", "#/\x1bé"}}
	}
	for range 100 {
		if b.ending == nil {
			b.advance(time.Second)
			b.visit()
			b.commit()
			b.advance(time.Second)
			b.commit()
			b.takeOver()
		}
	}
	want := map[string]int{}
	for _, route := range []string{"", "#/given", "#/a", "#!b", "#/%1B%C3%A9"} {
		want["http://h0.test/0"+route] = 1
	}
	if !maps.Equal(rounds, want) || b.head.Position.Discovered != 1 {
		t.Errorf("rendered %v, and discovered %d URLs", rounds, b.head.Position.Discovered)
	}
}

func TestRoutesThatALimitHasStoppedReturnIfItIsLiftedAndAreCountedIfNot(t *testing.T) {
	for _, lifted := range []bool{true, false} {
		b := newScriptedBench(t, 0, func(*crawl.Spec) {})
		rendered := map[string]bool{}
		b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
			rendered[job.Page.Url] = true
			return &wire.RenderReply{Page: job.Page, Routes: []string{"#/a", "#/b"}}
		}
		for step := 0; step < 100 && len(rendered) == 0; step++ {
			if b.visit(); b.p.intake.renders.Len() > 0 {
				b.change(func(spec *crawl.Spec) { spec.Limits.MaxBytes = new(int64(0)) })
			}
			b.commit()
			b.advance(time.Second)
		}
		want, warnings := 1, map[crawl.WarningCode]int64{crawl.WarnNotRendered: 2}
		if lifted {
			b.change(func(spec *crawl.Spec) { spec.Limits.MaxBytes = nil })
			want, warnings = 3, nil
		}
		if b.runToEnd(); len(rendered) != want {
			t.Errorf("lifted: %t: it rendered %v", lifted, rendered)
		}
		b.wantWarningCounts(warnings)
	}
}

func TestWithoutARendererNothingWaitsOrIsStored(t *testing.T) {
	for mode, want := range map[string]map[crawl.WarningCode]int64{
		crawl.RenderAuto: nil, crawl.RenderAll: {crawl.WarnNotRendered: 11}, crawl.RenderOff: nil, "": nil,
	} {
		b := newScriptedBench(t, 10, func(spec *crawl.Spec) { spec.Render = mode })
		if mode == crawl.RenderOff || mode == "" { // as in a crawl from before the field
			b.renderer = func(*wire.RenderJob) *wire.RenderReply { return nil }
		}
		began := b.now
		b.runToEnd()
		if b.now.Sub(began) > 5*time.Second || b.p.intake.renders.BeginCommit(true, b.newName).Entry != nil {
			t.Errorf("%q: it ended after %v, with %v", mode, b.now.Sub(began), b.p.intake.renders.BeginCommit(true, b.newName).Entry)
		}
		b.wantWarningCounts(want)
	}
}

func TestACrawlWaitsForARendererThatHasGoneUntilEmbedWaitIsOver(t *testing.T) {
	for _, returns := range []bool{true, false} {
		b := newScriptedBench(t, 10, func(spec *crawl.Spec) { spec.Limits.EmbedWaitS = new(int64(60)) })
		b.renderer = func(*wire.RenderJob) *wire.RenderReply { return nil }
		for step := 0; step < 500; step++ {
			if step == 5 {
				b.renderer = nil
				b.takeOver() // which must know that there was one
			}
			b.advance(100 * time.Millisecond)
			b.visit()
			b.commit()
		}
		if b.ending != nil || b.p.Demand(b.now).Limit != string(crawl.ByRenderer) {
			t.Fatalf("it does not wait: %v", b.ending)
		}
		want := map[crawl.WarningCode]int64{crawl.WarnNotRendered: 11}
		if returns {
			b.browsing(ownData)
			want = nil
		}
		b.runToEnd()
		b.wantWarningCounts(want)
	}
}

func TestTooFewRenderersCostACrawlBoundedMemoryAndNoSpeed(t *testing.T) {
	const pages = 30_000
	steps := map[string]int{}
	for _, mode := range []string{crawl.RenderOff, crawl.RenderAll} {
		synctest.Test(t, func(t *testing.T) {
			b := newScriptedBench(t, pages, func(spec *crawl.Spec) { spec.Render, spec.Politeness.Connections = mode, 64 })
			b.renderer = func(*wire.RenderJob) *wire.RenderReply { return nil }
			for ; b.p.counts.Saved <= pages; steps[mode]++ {
				for b.advance(100 * time.Millisecond); b.visit(); {
					synctest.Wait() // or the frontier's work in the background would decide where a step ends
				}
				b.commit()
				synctest.Wait()
			}
			if n := len(b.p.intake.renders.Pages()); mode == crawl.RenderAll {
				b.wantWarningCounts(nil)
				if n*128 > rendering.MaxAwaitingBytes {
					t.Errorf("%d pages wait", n)
				}
			}
		})
	}
	if steps[crawl.RenderAll] > 2*steps[crawl.RenderOff] {
		t.Errorf("steps: %v", steps)
	}
}

func TestMaxPagesLeavesRoomForWhatScriptsLoad(t *testing.T) {
	b := newScriptedBench(t, 200, func(spec *crawl.Spec) { spec.Limits.MaxPages = new(int64(120)) })
	b.browsing(ownData)
	b.runToEnd()
	pages, whole, archived := 0, 0, b.archived()
	for n := range 201 {
		pages, whole = pages+archived[fmt.Sprint("http://h0.test/", n)], whole+archived[fmt.Sprint("http://h0.test/", n, ".png")]
	}
	if b.head.Position.Saved != 120 || 10*whole < 9*pages {
		t.Errorf("saved %d URLs, and %d of %d pages are whole", b.head.Position.Saved, whole, pages)
	}
}

func TestMaxPagesLeavesRoomWhileTheRendererStartsAndAfterABareHomePage(t *testing.T) {
	b := newScriptedBench(t, 200, func(spec *crawl.Spec) { spec.Limits.MaxPages = new(int64(200)) })
	site, began, calls := b.site, b.now, 0
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		if task.Path == "" {
			result.Scripts = 0
		}
		return result
	}
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		if calls++; b.now.Sub(began) < 3*time.Second || calls%2 == 0 { // so that rounds take time
			return nil
		}
		if page := job.Page; page.Steps == 0 {
			page.Steps, page.Missed = 1, []string{page.Url + ".json"}
			return &wire.RenderReply{Page: page, Missing: 1, Links: linking(crawl.HopEmbed, page.Missed...).Links}
		}
		var tiles []string
		for n := range 10 {
			tiles = append(tiles, fmt.Sprint(job.Page.Url, "/", n))
		}
		return &wire.RenderReply{Page: job.Page, Links: linking(crawl.HopEmbed, tiles...).Links}
	}
	b.runToEnd()
	pages, whole, archived := 0, 0, b.archived()
	for n := 1; n <= 200; n++ {
		pages, whole = pages+archived[fmt.Sprint("http://h0.test/", n)], whole+archived[fmt.Sprint("http://h0.test/", n, "/9")]
	}
	if b.head.Position.Saved != 200 || 10*whole < 9*pages {
		t.Errorf("saved %d URLs, and %d of %d pages are whole", b.head.Position.Saved, whole, pages)
	}
}

// A renderer that refuses them gets the jobs again and again, and each carries the crawl's seeds.
func TestLongSeedsDoNotMultiplyIntoCallsToRenderers(t *testing.T) {
	b := newScriptedBench(t, 20, func(spec *crawl.Spec) {
		spec.Render = crawl.RenderAll
		for i := range 300 {
			spec.Seeds = append(spec.Seeds, fmt.Sprint("http://h0.test/", i, strings.Repeat("x", 1900)))
		}
	})
	site := b.site
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		result.Scripts = digest(task.Url) // so that no page waits for another of its class
		return result
	}
	sent := 0
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		sent += len(job.Terms.Spec)
		return nil
	}
	for range 300 {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
	if sent == 0 || sent > 3*rendering.MaxAwaitingBytes {
		t.Errorf("in 30 s it sent %d KiB", sent>>10)
	}
	rounds := b.browsing(func(string) []string { return nil })
	if b.runToEnd(); int64(len(rounds)) != b.head.Position.Saved {
		t.Errorf("it rendered %d of %d pages", len(rounds), b.head.Position.Saved)
	}
}

func TestAutoWarnsOfThePagesThatItPassedOverAndGoesOnOnceASampleFindsSomething(t *testing.T) {
	const pages = 100
	b := newSamplingBench(t, pages, func(*crawl.Spec) {})
	idle := map[string]bool{}
	rounds := b.browsing(func(page string) []string {
		if idle[page] || len(idle) < rendering.CloseAfter {
			idle[page] = true
			return nil
		}
		return ownData(page)
	})
	b.runToEnd()
	if len(rounds) != 1+pages-(rendering.SampleEvery-1) {
		t.Errorf("rendered %d pages", len(rounds))
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnSampled: rendering.SampleEvery - 1})
}

// A new leader names no renderers for a moment.
func TestARendererThatWasAwayWhileNoPageNeededItCountsAsPresent(t *testing.T) {
	b := newScriptedBench(t, 0, func(spec *crawl.Spec) { spec.Politeness.DelayMS, spec.Limits.EmbedWaitS = 30_000, new(int64(10)) })
	b.browsing(ownData)
	for range 50 {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
	b.renderer = nil
	b.advance(time.Second)
	b.browsing(ownData)
	if b.runToEnd(); b.head.Position.Saved != 3 {
		t.Errorf("it saved %v", b.archived())
	}
	b.wantWarningCounts(nil)
}

func TestLinksThatWaitForRendersUseUpNoneOfTheWaitForEmbeds(t *testing.T) {
	b := newScriptedBench(t, 50, func(spec *crawl.Spec) { spec.Limits.MaxPages, spec.Limits.EmbedWaitS = new(int64(20)), new(int64(60)) })
	b.browsing(func(page string) []string { return []string{strings.Replace(page, "h0", "cdn", 1)} })
	var queued []*wire.RenderJob
	for len(queued) == 0 {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
		tick, _ := b.p.Tick(b.now)
		queued = tick.Renders
	}
	for range 100 { // The renderer is busy with other crawls.
		b.advance(time.Second)
		b.visit()
	}
	b.p.table.RetryAfter(b.now, "cdn.test", b.now.Add(30*time.Second))
	b.p.Rendered(b.now, queued[0], b.renderer(proto.CloneOf(queued[0])))
	for range 60 {
		b.advance(time.Second)
		b.visit()
		b.commit()
	}
	if b.archived()["http://cdn.test/0"] != 1 {
		t.Errorf("the first page lacks what its script loads: %v", b.head.Position.Warnings)
	}
}

func TestWhatARoundFindsIsFetchedAlthoughItsPageHasUsedUpTheWaitForEmbeds(t *testing.T) {
	b := newScriptedBench(t, 0, func(spec *crawl.Spec) { spec.Limits.EmbedWaitS = new(int64(20)) })
	b.p.table.RetryAfter(b.now, "busy.test", b.now.Add(10*time.Minute))
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		switch page := job.Page; {
		case page.Steps == 0:
			page.Steps, page.Missed = 1, []string{"http://busy.test/a.js"}
			return &wire.RenderReply{Page: page, Missing: 1, Links: linking(crawl.HopEmbed, page.Missed...).Links}
		case len(job.Awaited) > 0:
			return &wire.RenderReply{Page: page, Missing: 1}
		}
		return &wire.RenderReply{Page: job.Page, Links: linking(crawl.HopEmbed, "http://cdn.test/a.png").Links}
	}
	if b.runToEnd(); b.archived()["http://cdn.test/a.png"] != 1 {
		t.Error("a host that is well was given up")
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnEmbedsGivenUp: 1})
}

func TestAPageWhoseCallsKeepFailingHoldsUpNoOther(t *testing.T) {
	b := newScriptedBench(t, 20, func(spec *crawl.Spec) { spec.Limits.EmbedWaitS = new(int64(60)) })
	b.browsing(ownData)
	browsing := b.renderer
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		if job.Page.Path == "" {
			return nil
		}
		return browsing(job)
	}
	if b.runToEnd(); b.head.Position.Saved != 1+3*20 {
		t.Errorf("it saved %d URLs", b.head.Position.Saved)
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnNotRendered: 1})
}

// Its last try waits until the crawl has nothing else to fetch.
func TestAFileThatAlwaysFailsDoesNotPutRenderingOffUntilTheEnd(t *testing.T) {
	const bad = "http://h0.test/bad"
	for name, rounds := range map[string]int32{"a picture on every page": 0, "the first page's data": 1} {
		w := newTroubledWeb(t, 1, 1000, nil)
		w.status = func(url string, _ time.Duration) int { return statusIf(url == bad, 503) }
		w.site = func(task *wire.Task) *wire.Result {
			result := index(crawl.HopLink, numbered("http://h0.test/%d", 100)...)(task)
			result.Scripts = 1
			return result
		}
		w.renderer = func(job *wire.RenderJob) *wire.RenderReply {
			page := job.Page
			if len(job.Awaited) > 0 && w.head.Position.Warnings == nil || len(page.Missed) == 0 && (rounds == 0 || page.Path == "") {
				page.Steps, page.Missed = rounds, []string{bad}
				return &wire.RenderReply{Page: page, Missing: 1, Links: linking(crawl.HopEmbed, bad).Links}
			}
			return &wire.RenderReply{Page: page}
		}
		for w.elapsed() < time.Minute {
			w.tick()
		}
		if n := w.p.intake.renders.Len(); n > 2 { // one waits for its data, and one has just been saved
			t.Errorf("%s: %d pages await a render", name, n)
		}
	}
}

func TestAutoRendersThePagesThatHaveWhatTheirScriptsLookFor(t *testing.T) {
	const pages, theme, gallery, comments = 200, 1, 2, 3
	number := func(url string) (n int) {
		fmt.Sscanf(url, "http://h0.test/%d", &n)
		return n
	}
	for _, first := range []int{0, 19} { // the first page with a gallery
		b := newSamplingBench(t, pages, func(*crawl.Spec) {})
		site := b.site
		b.site = func(task *wire.Task) *wire.Result {
			result, n := site(task), number(task.Url)
			result.Names = crawl.Names{}.With(theme).With(uint16(100 + n))
			if n%20 == first {
				result.Names = crawl.Names(result.Names).With(gallery)
			} else if n > 10 {
				result.Names = crawl.Names(result.Names).With(comments) // which load nothing
			}
			return result
		}
		rounds := b.browsing(func(page string) []string {
			if number(page)%20 == first {
				return ownData(page)
			}
			return nil
		})
		browsing := b.renderer
		b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
			reply := browsing(job)
			reply.Sought = crawl.Names{}.With(theme).With(gallery).With(comments)
			return reply
		}
		b.runToEnd()
		for n, archived := first, b.archived(); n <= pages; n += 20 {
			if archived[fmt.Sprint("http://h0.test/", n, ".png")] != 1 {
				t.Errorf("page %d lacks its picture", n)
			}
		}
		if len(rounds) > pages/3 {
			t.Errorf("it rendered %d pages", len(rounds))
		}
		b.wantOnlySampling(1+pages, rounds)
	}
}

func TestPagesKeepTheirRendersIfMaxPagesIsRaisedJustAsItIsReached(t *testing.T) {
	b := newScriptedBench(t, 5, func(spec *crawl.Spec) { spec.Render, spec.Limits.MaxPages = crawl.RenderAll, new(int64(1)) })
	b.browsing(ownData)
	b.runToEnd()
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnNotRendered: 1})
	b.spec.Limits.MaxPages = nil
	b.overtakeEnd()
	if b.runToEnd(); len(b.archived()) != 6*3 {
		t.Errorf("it has saved %v", b.archived())
	}
	b.wantWarningCounts(nil)
}

func TestAPageGoesOnWaitingForItsFileThroughAnOutageOfOurs(t *testing.T) {
	b := newScriptedBench(t, 0, func(spec *crawl.Spec) { spec.Render, spec.Limits.HostPatienceS = crawl.RenderAll, 20 })
	rounds := b.browsing(func(string) []string { return []string{"http://h0.test/a.js", "http://h0.test/b.js"} })
	for len(rounds) == 0 {
		b.visit()
		b.commit()
		b.advance(100 * time.Millisecond)
	}
	b.halted = true
	for range 60 {
		b.advance(time.Second)
	}
	b.halted = false
	if b.runToEnd(); rounds[homePage] != 3 { // A round without its file would be a real page's last.
		t.Errorf("the page has had the rounds %v", rounds)
	}
}

func TestPagesThatAwaitRendersInTheStoreReturnIfALimitIsLiftedAndAreCountedIfNot(t *testing.T) {
	const pages = 8000
	for _, lifted := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			b := newScriptedBench(t, pages-1, func(spec *crawl.Spec) { spec.Render, spec.Politeness.Connections = crawl.RenderAll, 64 })
			b.renderer = func(*wire.RenderJob) *wire.RenderReply { return nil }
			for b.p.counts.Saved < pages {
				for b.advance(100 * time.Millisecond); b.visit(); {
					synctest.Wait()
				}
				b.commit()
				synctest.Wait()
			}
			want, rendered := len(b.p.intake.renders.Pages()), 0
			if want == pages {
				t.Fatal("no page waits in the store")
			}
			b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
				rendered++
				return &wire.RenderReply{Page: job.Page}
			}
			b.change(func(spec *crawl.Spec) { spec.Limits.MaxBytes = new(int64(0)) })
			b.advance(time.Second)
			warnings := map[crawl.WarningCode]int64{crawl.WarnNotRendered: int64(pages - want)}
			if lifted {
				b.change(func(spec *crawl.Spec) { spec.Limits.MaxBytes = nil })
				want, warnings = pages, nil
			}
			if b.runToEnd(); rendered != want {
				t.Errorf("lifted: %t: it rendered %d pages, want %d", lifted, rendered, want)
			}
			b.wantWarningCounts(warnings)
		})
	}
}
