package crawl

import (
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestLinksComeBackAsTheyWereAddedWhateverTheyShare(t *testing.T) {
	part := rapid.SampledFrom([]string{"", "a", "b", strings.Repeat("a", minSharedEnd), strings.Repeat("ab", 100)})
	rapid.Check(t, func(t *rapid.T) {
		var links LinksBuilder
		var want []Link
		for _, parts := range rapid.SliceOf(rapid.SliceOfN(part, 0, 4)).Draw(t, "URLs") {
			link := Link{URL: []byte("h" + strings.Join(parts, "")), Hop: rapid.SampledFrom([]Hop{HopLink, HopEmbed, HopRedirect}).Draw(t, "hop"), Unchecked: len(parts) == 2}
			links.AddLink(link)
			want = append(want, link)
		}
		if got := collect(links.Links()); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
