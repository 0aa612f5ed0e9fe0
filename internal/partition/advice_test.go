package partition

// These tests follow the advice of warnings that need more pages than a test of a whole cluster should have.

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
)

func TestPagesThatWerePassedOverGetTheirFilesWithRenderSetToAll(t *testing.T) {
	const pages, first = 100, rendering.CloseAfter + 1
	for _, render := range []string{crawl.RenderAuto, crawl.RenderAll} {
		b := newSamplingBench(t, pages, func(s *crawl.Spec) { s.Render = render })
		var wanted []string
		loads := map[string][]string{}
		for n := first; n < pages; n++ {
			page := fmt.Sprint("http://h0.test/", n)
			loads[page], wanted = ownData(page), append(wanted, ownData(page)...)
		}
		b.browsing(func(page string) []string { return loads[page] })
		b.runToEnd()
		lacking, saved := 0, b.archived()
		for _, url := range wanted {
			lacking += 1 - saved[url]
		}
		if warns, isAuto := b.warnings()[crawl.WarnSampled] != "", render == crawl.RenderAuto; warns != isAuto || lacking > 0 != isAuto {
			t.Errorf("with %s it lacks %d files, and warns %v", render, lacking, b.warnings())
		}
	}
}

func TestTilesBeyondTheCrawlsBoundAreSavedOnceTheAdviceIsFollowed(t *testing.T) {
	const tiles = 20
	for name, c := range map[string]struct {
		queued        tileCount
		before, after func(*crawl.Spec)
	}{
		"a higher max_linked_files": {1_000_000, func(*crawl.Spec) {}, func(s *crawl.Spec) { s.Limits.MaxLinkedFiles = new(int64(20_000)) }},
		"scope.linked_files":        {0, func(s *crawl.Spec) { s.Scope.LinkedFiles = "" }, func(s *crawl.Spec) { s.Scope.LinkedFiles = crawl.FilesInScope }},
	} {
		for want, set := range map[int]func(*crawl.Spec){0: c.before, tiles: c.after} {
			b := newBench(t, set)
			b.p.intake.tiles = c.queued
			b.serveTiles(tiles)
			if b.runToEnd(); len(b.archived())-1 != want || b.tilesLeftOut() != tiles-want {
				t.Errorf("%s: %d tiles are saved in place of %d, and it warns of %d", name, len(b.archived())-1, want, b.tilesLeftOut())
			}
		}
	}
}
