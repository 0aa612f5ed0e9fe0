package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/wire"
)

// newThemedBench has 100 pages, whose script looks for a menu and a gallery. Every page has the menu.
func newThemedBench(t *testing.T, hasGallery, loads func(page int) bool) (b *bench, rounds map[string]int) {
	const menu, gallery = 1, 2
	number := func(url string) (n int) {
		fmt.Sscanf(url, "http://h0.test/%d", &n)
		return n
	}
	b = newScriptedBench(t, 100, func(*crawl.Spec) {})
	site := b.site
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		if result.Names = (crawl.Names{}).With(menu); hasGallery(number(task.Url)) {
			result.Names = crawl.Names(result.Names).With(gallery)
		}
		return result
	}
	rounds = b.browsing(func(page string) []string {
		if loads(number(page)) {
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
	return b, rounds
}

func (b *bench) passedOver() int64 { return b.head.Position.GetSkips()[string(crawl.SkipLookAlike)] }

// moveAfterPassingOver runs a crawl until it has passed pages over, and then gives it two new holders in a row.
func (b *bench) moveAfterPassingOver() {
	for b.passedOver() < 5 {
		if b.ending != nil {
			b.t.Fatal("it has passed nothing over")
		}
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
	b.takeOver()
	b.commit()
	b.takeOver()
}

func TestANewHolderWarnsOfThePagesThatTheLastOnePassedOver(t *testing.T) {
	b, rounds := newThemedBench(t, func(int) bool { return false }, func(page int) bool { return page >= rendering.CloseAfter+1 })
	b.moveAfterPassingOver()
	b.runToEnd()
	if left := int64(101 - len(rounds)); left < 5 || left != b.passedOver() {
		t.Errorf("%d pages were not rendered, and it counts %d", left, b.passedOver())
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnNotRendered: b.passedOver()})
}

func TestANewHolderDoesNotWarnOfLookAlikesIfOnlyPagesWithAGalleryLoadMore(t *testing.T) {
	hasGallery := func(page int) bool { return page >= 70 && page < 80 }
	b, _ := newThemedBench(t, hasGallery, hasGallery)
	b.moveAfterPassingOver()
	b.runToEnd()
	if b.archived()["http://h0.test/75.png"] != 1 {
		t.Error("a gallery lacks its picture")
	}
	b.wantWarningCounts(nil)
}

// A cancel turns the last commit's Unfinished into warnings.
func TestACancelWouldNotWarnOfWaitingPagesThatAreAboutToBePassedOver(t *testing.T) {
	never := func(int) bool { return false }
	b, _ := newThemedBench(t, never, never)
	for b.ending == nil {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
		for _, w := range b.head.Position.LastWarnings() {
			if b.passedOver() > 0 && w.Count > 1 { // One may be a sample.
				t.Fatalf("after %d pages it would warn %v", b.head.Position.Saved, w)
			}
		}
	}
}
