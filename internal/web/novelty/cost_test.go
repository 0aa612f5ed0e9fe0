package novelty

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/links"
)

// BenchmarkThousandLinks takes pages that are new only in their numbers, whose links cost the most.
func BenchmarkThousandLinks(b *testing.B) {
	const origin = "http://news.the-valley-historical-society.test"
	path := func(n int) string { return fmt.Sprintf("/story/%d-%s.html", n, word(n)) }
	story := func(n int) (crawl.Entry, answer) {
		return crawl.Entry{URL: origin + path(n), Via: origin + path(n-1)}, answer{title: fmt.Sprint("Story ", n), links: each(0, 1000, func(i int) string {
			return [...]string{origin, "", origin, "", "http://old.the-valley-historical-society.test"}[i%5] + path(100*n+i)
		})}
	}
	rules := crawl.DefaultSpec().Scope
	rules.Kind = crawl.ScopeDomain
	scope, _ := crawl.NewScope(rules, []string{origin})
	b.Run("search", func(b *testing.B) {
		e, a := story(1)
		var s Sketcher
		var finder links.Finder
		doc := links.Document{URL: e.URL, ContentType: "text/html", Body: []byte(a.markup()), Reader: &s}
		for b.Loop() {
			s.Begin(e.URL)
			finder.Find(doc, func(url []byte, hop crawl.Hop) {
				s.Link(url, hop)
				scope.Admit(e, crawl.Link{URL: url, Hop: hop})
			})
		}
	})
	b.Run("judge", func(b *testing.B) {
		var pages [32]Page
		for n := range pages {
			e, a := story(n + 1)
			pages[n] = read(e, a, scope, nil)
		}
		var tracker *Tracker
		for i := 0; b.Loop(); i = (i + 1) % len(pages) {
			if i == 0 {
				tracker = New(nil)
			}
			tracker.Judge(pages[i])
		}
	})
}
