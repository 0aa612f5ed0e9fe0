package crawls

import (
	"bytes"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl/seedfile"
)

func TestALargeRetrysSeedsAreReadAsTheyWereWritten(t *testing.T) {
	for _, path := range []string{"program,tv,2024-01-02", "news,weekly", "a.jpg,800,600", "a/;Session", "a|b", "go,http://b.test/", "a(b)", "x/,"} {
		want := []string{"http://a.test/1/" + path, "http://a.test/2/" + path, "http://a.test/3/" + path}
		p := &retryPlan{counts: map[seedGroup]int64{{}: 3}, seeds: map[seedGroup][]string{{}: want}}
		var text bytes.Buffer
		if err := p.writeSeeds(t.Context(), &text); err != nil {
			t.Fatal(err)
		}
		var got []string
		for seed, err := range seedfile.NewReader(&text).Seeds() {
			if got = append(got, seed); err != nil {
				t.Error(err)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
