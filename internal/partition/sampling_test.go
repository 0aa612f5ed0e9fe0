package partition

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/wire"
)

// newSamplingBench is a scripted bench whose crawl acts as if it had run rendering.SampleAfter pages.
func newSamplingBench(t *testing.T, pages int, configure func(*crawl.Spec)) *bench {
	b := newScriptedBench(t, pages, configure)
	b.samplesAtOnce = true
	b.takeOver()
	return b
}

func (b *bench) passedOver() int64 { return b.head.Position.GetSkips()[string(crawl.SkipLookAlike)] }

// wantOnlySampling wants a warning of exactly those of so many pages that were not rendered.
func (b *bench) wantOnlySampling(pages int, rounds map[string]int) {
	b.t.Helper()
	left := int64(pages - len(rounds))
	if left == 0 || left != b.passedOver() {
		b.t.Errorf("%d pages were not rendered, and it counts %d", left, b.passedOver())
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnSampled: left})
}

func TestEveryPageIsRunUntilACrawlHasRunEnoughHoweverOftenItMoves(t *testing.T) {
	const pages = rendering.SampleAfter + 200
	b := newScriptedBench(t, pages, func(*crawl.Spec) {})
	rounds := b.browsing(func(string) []string { return nil })
	for moveAt := 100; b.ending == nil; {
		b.advance(100 * time.Millisecond)
		b.visit()
		if b.commit(); len(rounds) < rendering.SampleAfter && b.passedOver() > 0 {
			t.Fatalf("it has passed a page over after running %d", len(rounds))
		} else if len(rounds) > moveAt && b.ending == nil {
			moveAt += 150
			b.takeOver()
		}
	}
	if len(rounds) > rendering.SampleAfter+50 {
		t.Errorf("it has run %d pages", len(rounds))
	}
	b.wantOnlySampling(1+pages, rounds)
}

func TestPagesThatLoadTheirOwnDataAreRunAlthoughTheCrawlHasThatData(t *testing.T) {
	const pages = 30
	b := newSamplingBench(t, pages, func(*crawl.Spec) {})
	rounds := b.browsing(func(string) []string { return nil })
	browsing := b.renderer
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		reply := browsing(job)
		reply.Loaded = digest(job.Page.Url)
		return reply
	}
	if b.runToEnd(); len(rounds) != 1+pages {
		t.Errorf("it has run %d pages", len(rounds))
	}
	b.wantWarningCounts(nil)
}

// A cancel turns the last commit's Unfinished into warnings.
func TestACancelWouldCountWaitingLookAlikesAsSampled(t *testing.T) {
	b := newSamplingBench(t, 100, func(*crawl.Spec) {})
	b.browsing(func(string) []string { return nil })
	for b.ending == nil {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
		var sampled int64
		for _, w := range b.head.Position.LastWarnings() {
			if w.Code == string(crawl.WarnSampled) {
				sampled += w.Count
			}
			if b.passedOver() > 0 && w.Count > 1 && w.Code != string(crawl.WarnSampled) { // One may be a sample.
				t.Fatalf("after %d pages it would warn %v", b.head.Position.Saved, w)
			}
		}
		if sampled < b.passedOver() {
			t.Fatalf("it has passed over %d pages, and would warn of %d", b.passedOver(), sampled)
		}
	}
	if b.passedOver() == 0 {
		t.Error("it has passed nothing over")
	}
}

func TestANewHolderKeepsTheCountOfSampledPagesAndRunsThoseWithAGallery(t *testing.T) {
	const pages, menu, gallery = 100, 1, 2
	hasGallery := func(url string) bool {
		return strings.HasPrefix(url, "http://h0.test/7") && len(url) == len("http://h0.test/70")
	}
	b := newSamplingBench(t, pages, func(*crawl.Spec) {})
	site := b.site
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		if result.Names = (crawl.Names{}).With(menu); hasGallery(task.Url) {
			result.Names = crawl.Names(result.Names).With(gallery)
		}
		return result
	}
	rounds := b.browsing(func(page string) []string {
		if hasGallery(page) {
			return ownData(page)
		}
		return nil
	})
	browsing := b.renderer
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		reply := browsing(job)
		reply.Sought = crawl.Names{}.With(menu).With(gallery)
		return reply
	}
	for b.passedOver() < 5 {
		if b.ending != nil {
			t.Fatal("it has passed nothing over")
		}
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
	b.takeOver()
	b.commit()
	b.takeOver()
	if b.runToEnd(); b.archived()["http://h0.test/75.png"] != 1 {
		t.Error("a gallery lacks its picture")
	}
	b.wantOnlySampling(1+pages, rounds)
}

func TestALinkedRouteWaitsForItsDocumentAlsoUnderANewHolder(t *testing.T) {
	const pages, never = 40, "http://h0.test/never#/a"
	last := fmt.Sprint("http://h0.test/", pages)
	b := newScriptedBench(t, pages, func(*crawl.Spec) {})
	site, ran := b.site, map[string]bool{}
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		if task.Path == "" {
			result.Routes = []string{last + "#/a", never}
		}
		return result
	}
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		ran[job.Page.Url] = b.archived()[rendering.Document(job.Page).URL] > 0
		return &wire.RenderReply{Page: job.Page, Unsaved: !ran[job.Page.Url]}
	}
	for b.head.GetPosition().GetSaved() < pages/2 {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
	if _, wasAsked := ran[last+"#/a"]; !wasAsked || ran[last+"#/a"] {
		t.Fatalf("the route was not parked: %v", ran)
	}
	b.takeOver()
	if b.runToEnd(); !ran[last+"#/a"] {
		t.Error("the route was not run")
	}
	b.wantWarningCounts(nil)
}
