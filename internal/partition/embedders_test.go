package partition

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAFontCountsForItsPageAlthoughAnotherPartHasFetchedTheStyleSheet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDividedBench(t, rand.New(rand.NewPCG(1, 1)), 2, func(s *crawl.Spec) { s.Seeds = []string{homePage} })
		d.start()
		fonts := d.elsewhereThan(homePage)
		next := map[string]string{homePage: homePage + "style.css", homePage + "style.css": "http://" + fonts + "/a.woff"}
		d.site = func(_ *bench, terms *Terms, task *wire.Task) *wire.Result {
			if next[task.Url] == "" {
				return &wire.Result{Status: 200}
			}
			return search(terms, EntryOf(task), []edge{{next[task.Url], crawl.HopEmbed}})
		}
		d.run(nil)
		if !slices.ContainsFunc(d.parts, func(b *partBench) bool { return b.p.hosts.embedders[fonts] == weburl.Host(homePage) }) {
			t.Errorf("the font counts for no page, after %v", d.archived())
		}
	})
}

func TestEmbedderListsKeepTheHostThatMostPagesEmbed(t *testing.T) {
	var lists embedderLists
	for _, page := range numbered("page%d.test", 3*maxEmbeddedHosts) {
		lists.add("fonts.test", page)
		lists.add("cdn."+page, page)
	}
	pages := map[string]bool{}
	for range 3 * maxEmbeddedHosts {
		pages[lists.next("fonts.test")] = true
	}
	if len(lists) > maxEmbeddedHosts || len(pages) != 3*maxEmbeddedHosts || lists.next("unknown.test") != "" {
		t.Errorf("it has %d hosts, and gives %d pages for the fonts", len(lists), len(pages))
	}
}
