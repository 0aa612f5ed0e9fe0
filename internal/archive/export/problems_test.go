package export

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/web/embeds"
)

func realEmbeds() Embeds { return Embeds{embeds.Of, embeds.Roles, embeds.RoleByName} }

func (f *fixture) reviewable() Crawl {
	c := f.crawl()
	c.Originals = func(string) archive.Source { return c.Source }
	return c
}

// Style sheets import each other at random, also in circles. A page is spoiled by each missing sheet that it can come to.
func TestProblemsCountEachPageThatComesToAMissingFileOnce(t *testing.T) {
	const sheets, pages = 12, 40
	for seed := range uint64(10) {
		random, f := rand.New(rand.NewPCG(seed, 349)), newFixture(storetest.New(), "c")
		sheet := func(i int) string { return fmt.Sprintf("http://a.test/%d.css", i) }
		draw := func(form string) (named []int, text string) {
			for range random.IntN(4) {
				named = append(named, random.IntN(sheets))
				text += fmt.Sprintf(form, sheet(named[len(named)-1]))
			}
			return named, text
		}
		imports, want := map[int][]int{}, map[string]int64{}
		for i := range sheets {
			if named, text := draw("@import %q;"); i%3 == 0 {
				f.respond(sheet(i), "E", "HTTP/1.1 404 Not Found\r\nContent-Type: text/css\r\n\r\n", []byte(text))
			} else {
				imports[i] = named
				f.respond(sheet(i), "E", "HTTP/1.1 200 OK\r\nContent-Type: text/css\r\n\r\n", []byte(text))
			}
		}
		for i := range pages {
			reached, text := draw("<link rel=stylesheet href=%q>")
			f.respond(fmt.Sprint("http://a.test/", i), "L", htmlHead, []byte(text+`<a href=/0.css>only a link</a>`))
			for range sheets {
				for _, from := range reached {
					reached = append(reached, imports[from]...)
				}
				slices.Sort(reached)
				reached = slices.Compact(reached)
			}
			for _, n := range reached {
				if n%3 == 0 {
					want[sheet(n)]++
				}
			}
		}
		if seed%2 == 0 {
			f.seal(4<<10, true)
		}
		all := must(f.cramped().Problems(t.Context(), f.reviewable(), realEmbeds()))
		if len(all.Problems) != len(want) || all.Sampled {
			t.Errorf("seed %d: %+v, want %v", seed, all, want)
		}
		for i, p := range all.Problems {
			if p.Pages != want[p.URL] || p.Role != "style" || p.Why != "404" || len(p.Examples) != int(min(3, p.Pages)) || i > 0 && all.Problems[i-1].Pages < p.Pages {
				t.Errorf("seed %d: number %d is %+v, want %d pages", seed, i, p, want[p.URL])
			}
		}
	}
}

func TestProblemsOfACrawlBeyondTheBoundsSaySo(t *testing.T) {
	f := newFixture(storetest.New(), "c")
	var pictures strings.Builder
	for i := range 20 {
		fmt.Fprintf(&pictures, "<img src=/%d.png>", i)
		f.respond(fmt.Sprintf("http://a.test/%d.png", i), "E", "HTTP/1.1 410 Gone\r\n\r\n", nil)
	}
	for i := range 30 {
		f.respond(fmt.Sprint("http://a.test/", i), "L", htmlHead, []byte(pictures.String()))
	}
	few, small := f.roomy(), f.roomy()
	few.sizes.reviewPages, small.sizes.reviewBytes = 10, 5*(fileBytes+50)
	if got := must(few.Problems(t.Context(), f.reviewable(), realEmbeds())); !got.Sampled || len(got.Problems) != 20 || got.Problems[0].Pages != 10 {
		t.Errorf("with room for 10 pages: %+v", got)
	}
	if got := must(small.Problems(t.Context(), f.reviewable(), realEmbeds())); !got.Sampled || len(got.Problems) != 5 || got.Problems[0].Pages != 30 {
		t.Errorf("with room for 5 files: %+v", got)
	}
}
