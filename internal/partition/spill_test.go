package partition

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// newBackloggedBench has saved all its pages, whose URLs have so many further bytes, while no renderer has answered.
func newBackloggedBench(t *testing.T, pages, urlBytes int, hoarder string) *bench {
	b := newScriptedBench(t, 0, func(spec *crawl.Spec) { spec.Render, spec.Scope.SkipTraps = crawl.RenderAll, false })
	seed := index(crawl.HopLink, numbered("http://h0.test/%d?"+strings.Repeat("x", urlBytes), pages-1)...)
	b.site = func(task *wire.Task) *wire.Result {
		result := seed(task)
		result.Status, result.Scripts = 200, 1
		return result
	}
	b.hoard(hoarder)
	b.renderer = func(*wire.RenderJob) *wire.RenderReply { return nil }
	for b.head.Position.GetSaved() < int64(pages) {
		time.Sleep(time.Second) // for the frontier's background work
		b.advance(time.Millisecond)
		for visits := 0; visits < 20 && b.visit(); visits++ {
		}
		b.commit()
	}
	return b
}

// renderAll has the renderer finish each page at once, and counts them.
func (b *bench) renderAll() map[string]bool {
	rendered := map[string]bool{}
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		rendered[job.Page.Url] = true
		return &wire.RenderReply{Page: job.Page}
	}
	return rendered
}

// spilledObjects returns those that the log's entries have spilled pages to, and checks that it keeps them from the collector.
func (b *bench) spilledObjects() (names []string) {
	log, err := pack.ReadLog(b.t.Context(), b.store, b.head.Position)
	if err != nil {
		b.t.Fatal(err)
	}
	alive := log.Objects(b.head)
	for _, entry := range log.Entries {
		for _, part := range entry.Renders.GetSpilled() {
			if names = append(names, part.Ref.Object); !slices.Contains(alive, part.Ref.Object) {
				b.t.Fatalf("%s would be collected", part.Ref.Object)
			}
		}
	}
	return names
}

func TestAFullWorkerCostsNoPageItsRenderWhateverHoldersDie(t *testing.T) {
	const pages = 1500
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBackloggedBench(t, pages, 1, "")
				if held := b.p.intake.renders.Use().ChargedBytes; held > 128<<10 || b.p.intake.renders.Len() != pages {
					t.Fatalf("%d pages wait, in %d bytes of memory", b.p.intake.renders.Len(), held)
				}
				rendered, random := b.renderAll(), rand.New(rand.NewPCG(seed, 0))
				for steps := 0; b.ending == nil && steps < 10_000; steps++ {
					switch b.advance(100 * time.Millisecond); random.IntN(20) {
					case 0:
						b.spilledObjects()
						b.takeOver()
					case 1, 2, 3, 4, 5, 6:
						b.commit()
					}
				}
				if b.ending == nil || len(rendered) != pages {
					t.Errorf("it rendered %d pages, and has ended: %v", len(rendered), b.ending != nil)
				}
				b.wantWarningCounts(nil)
			})
		})
	}
}

func TestAnotherTenantsStateSendsNoPageToTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages = 500
		if b := newBackloggedBench(t, pages, 100, "another tenant"); len(b.p.intake.renders.Pages()) != pages {
			t.Errorf("%d of %d pages wait in memory", len(b.p.intake.renders.Pages()), pages)
		}
	})
}

func TestEachPageThatIsLostInTheStoreOrBeyondTheBoundIsWarnedOf(t *testing.T) {
	for name, c := range map[string]struct{ pages, urlBytes int }{"lost": {1500, 1}, "beyond the bound": {rendering.MaxQueuedBytes / 2000, 1950}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBackloggedBench(t, c.pages, c.urlBytes, "")
			if name == "lost" {
				b.store.Delete(t.Context(), b.spilledObjects()[0])
			}
			rendered := b.renderAll()
			if b.runToEnd(); len(rendered) < c.pages/2 {
				t.Errorf("%s: it rendered %d of %d pages", name, len(rendered), c.pages)
			}
			b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnNotRendered: int64(c.pages - len(rendered))})
		})
	}
}
