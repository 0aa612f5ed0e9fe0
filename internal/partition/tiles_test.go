package partition

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// serveTiles makes the seed a descriptor of so many tiles at another host.
func (b *bench) serveTiles(count int) {
	b.site = func(task *wire.Task) *wire.Result {
		var links crawl.LinksBuilder
		for i := 0; i < count && task.Path == "" && !task.Robots; i++ {
			links.AddLink(crawl.Link{URL: fmt.Appendf(nil, "http://tiles.test/%d.jpg", i), Hop: crawl.HopEmbed, Details: crawl.DetailsOfTile})
		}
		return &wire.Result{Status: 200, Links: links.Links(), RecordBytes: 1000}
	}
}

func (b *bench) tilesLeftOut() int {
	for _, w := range b.head.Position.Warnings {
		if w.Code == string(crawl.WarnTilesLimit) {
			return int(w.Count)
		}
	}
	return 0
}

func TestLimitsOnBytesStopTiles(t *testing.T) {
	const tiles = 1000
	most := new(int64(2000))
	for name, c := range map[string]struct {
		set   func(*crawl.Spec)
		stops bool
	}{
		"no limit":             {func(*crawl.Spec) {}, false},
		"max_pages_per_host":   {func(s *crawl.Spec) { s.Limits.MaxPagesPerHost = new(int64(1)) }, false},
		"max_bytes":            {func(s *crawl.Spec) { s.Limits.MaxBytes = most }, true},
		"max_bytes_per_host":   {func(s *crawl.Spec) { s.Limits.MaxBytesPerHost = most }, true},
		"max_bytes_per_domain": {func(s *crawl.Spec) { s.Limits.MaxBytesPerDomain = most }, true},
		"an earlier format":    {func(s *crawl.Spec) { s.Scope.LinkedFiles = "" }, true},
	} {
		for seed := range uint64(3) {
			b := newBench(t, c.set)
			b.serveTiles(tiles)
			b.runWithCrashes(seed)
			saved := len(b.archived()) - 1
			if saved+b.tilesLeftOut() != tiles || c.stops && saved > tiles/4 || !c.stops && saved < tiles {
				t.Errorf("%s, seed %d: %d tiles are saved, and it warns of %d", name, seed, saved, b.tilesLeftOut())
			}
		}
	}
}

func TestACrawlQueuesOnlySoManyTiles(t *testing.T) {
	for _, c := range []struct{ files, saved int64 }{{10_000, 7}, {10_001, 20}} {
		b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxLinkedFiles = &c.files })
		b.p.intake.tiles = 1_000_000 - 7
		b.serveTiles(20)
		b.runToEnd()
		if saved := int64(len(b.archived()) - 1); saved != c.saved || int64(b.tilesLeftOut()) != 20-saved || b.head.Position.Tiles != 1_000_000-7+saved {
			t.Errorf("%v: %d tiles are saved, and it ended at %v", c, saved, b.head.Position)
		}
	}
}

func TestAPageDoesNotWaitForDroppedTiles(t *testing.T) {
	b := newScriptedBench(t, 0, func(s *crawl.Spec) { s.Limits.MaxBytes = new(int64(500)) })
	b.serveTiles(5)
	site := b.site
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		result.Scripts = 1
		return result
	}
	rounds := b.browsing(func(string) []string { return []string{"http://tiles.test/4.jpg"} })
	b.runToEnd()
	if len(rounds) != 1 || rounds["http://h0.test/"] > 2 {
		t.Errorf("the rounds are %v", rounds)
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnTilesLimit: 5, crawl.WarnRenderIncomplete: 1})
}
