package pipeline

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestOnlyHeadsOfVeryManyLinesSlowTheirCrawl(t *testing.T) {
	for lines, slowed := range map[int]bool{150: false, 40_000: true} {
		withRig(t, ample(t), func(w http.ResponseWriter, _ *http.Request) {
			w.Header()["A"] = slices.Repeat([]string{"b"}, lines)
		}, func(t *testing.T, r *rig) {
			p := r.crawl("c")
			p.visit(t.Context(), 0, slices.Repeat([]string{"/"}, 8)...)
			_, ends := p.finish()
			if took := time.Since(r.began); ends[0].Tried != 8 || (took > 200*time.Millisecond) != slowed {
				t.Errorf("%d heads of %d lines took %v", ends[0].Tried, lines, took)
			}
		})
	}
}
