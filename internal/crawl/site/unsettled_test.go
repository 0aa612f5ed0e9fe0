package site_test

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestTheRulesOfFormat14sSinglePagesBecomeExact(t *testing.T) {
	var sites []site.Site
	for url, scope := range map[string]string{
		"http://a.test/n?id=1": crawl.ScopePage, "https://www.b.test/": crawl.ScopePage,
		"http://c.test/": crawl.ScopePage, "http://c.test/news": crawl.ScopeHost,
	} {
		s := site.New(url)
		s.Scope.Kind = scope
		sites = append(sites, s)
	}
	watch := []*wire.WatchRule{{Within: "body"}}
	for _, stored := range []string{"http://a.test/n?id=1", "b.test", "c.test", "d.test/by-hand"} {
		watch = append(watch, &wire.WatchRule{Site: stored, Within: "main", Ignore: []string{"x"}})
	}
	settled := site.Settled(watch, slices.Values(sites))
	if !site.HasUnsettled(watch) || site.HasUnsettled(settled) || settled[0].Within != "body" {
		t.Fatalf("%v became %v", watch, settled)
	}
	for i, want := range []site.Pages{{Site: "http://a.test/n?id=1", Exact: true}, {Site: "https://www.b.test/", Exact: true}, {Site: "c.test"}, {Site: "d.test/by-hand"}} {
		if r := settled[i+1]; site.PagesOf(r) != want || r.Within != "main" || len(r.Ignore) != 1 {
			t.Errorf("%v became %v", watch[i+1], r)
		}
	}
}
