package frontier

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestSeedsThatWereSetAsideReturnOnceInEverySize(t *testing.T) {
	inEverySize(t, func(t *testing.T, h *holder) {
		const each = 200
		for n := range each {
			h.Seed([]crawl.Entry{{URL: fmt.Sprint("https://site0.example/lifted/", n)}, {URL: fmt.Sprint("https://site1.example/stays/", n)}})
		}
		move := func() {
			h.commit()
			h.reopen()
			rest()
		}
		h.drain(func(item Item) { h.SetAside(item.Entry) })
		if move(); !h.Stats().Exhausted || h.CountSetAside() != 2*each {
			t.Fatalf("with %d seeds set aside it has %+v", h.CountSetAside(), h.Stats())
		}
		h.BeginSeedReview()
		if move(); h.Stats().Exhausted {
			t.Fatal("a new holder has forgotten the review")
		}
		for n := 0; h.Stats().Reviewing; n++ {
			if rest(); !h.ReviewSeed(func(url string) bool { return strings.Contains(url, "stays") }) && n > 10*each {
				t.Fatalf("the review is stuck at %+v", h.Stats())
			} else if n%150 == 0 {
				move()
			}
		}
		fetched := map[string]bool{}
		h.drain(func(item Item) {
			if fetched[item.URL] || !item.IsSeed() || strings.Contains(item.URL, "stays") {
				t.Fatalf("it gives out %+v", item.Entry)
			}
			fetched[item.URL] = true
		})
		if h.commit(); len(fetched) != each || h.discovered != 3*each {
			t.Errorf("it has given out %d seeds again, and discovered %d", len(fetched), h.discovered)
		}
	})
}
