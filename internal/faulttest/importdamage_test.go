package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestAnImportWarnsOnceTheCrawlThatHasItsOriginalsIsDamaged(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(outlet{articles: 3, listed: 3})
		originals := n.crawl(o, `"name": "first"`)
		second := n.crawl(o, fmt.Sprintf(`"dedup_against": %q`, originals.ID))
		revisits := n.imported("old.warc.gz", n.ask(&n.api, "GET /v1/crawls/"+second.ID+"/warc", "").Body.String())
		time.Sleep(time.Minute)
		n.lose("warc/"+originals.ID, ".warc.gz")
		if !n.verifiesAsDamaged(originals.ID) {
			n.Fatal("the crawl is called sound")
		}
		n.await("the import warns", func() bool {
			n.call("GET /v1/crawls/"+revisits.ID, "", &revisits)
			return slices.ContainsFunc(revisits.Warnings, func(w api.Warning) bool { return w.Code == crawl.WarnDamaged })
		})
	})
}

func TestAnImportWhoseIndexIsLostKeepsItsTitles(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		c := n.imported("old.warc.gz", oldWARC("gazette", "response", 5, true))
		time.Sleep(time.Minute)
		n.lose("warc/"+c.ID, ".index.0")
		for _, node := range []string{"c0", "c1", "c2"} {
			n.restart(node)
		}
		if pages := n.ask(&n.api, "GET /v1/collections/news/pages", "").Body.String(); strings.Count(pages, `"gazette `) != 5 {
			n.Errorf("the pages are %s", pages)
		}
	})
}

func TestNoRevisitNamesACrawlThatWarnsOfDamage(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(outlet{articles: 3, listed: 3})
		first := n.crawl(o, `"name": "first"`)
		time.Sleep(time.Minute)
		for _, object := range n.store.Objects() {
			if strings.HasPrefix(object.Name, "warc/"+first.ID) && strings.HasSuffix(object.Name, ".warc.gz") {
				n.store.Corrupt(object.Name, object.Size-20)
			}
		}
		if !n.verifiesAsDamaged(first.ID) {
			n.Fatal("the crawl is called sound")
		}
		second := n.crawl(o, fmt.Sprintf(`"dedup_against": %q`, first.ID))
		if log := n.ask(&n.api, "GET /v1/crawls/"+second.ID+"/cdxj", "").Body.String(); log == "" || strings.Contains(log, "warc/revisit") {
			n.Errorf("the next crawl has %s", log)
		}
	})
}
