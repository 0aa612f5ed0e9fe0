package public_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
)

func TestABlockSaysHowManyCapturesItCovers(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	campus := func(digit string) string { return "http://a.test/show?campusid=" + strings.Repeat(digit, 32) }
	var records [][5]string
	for _, url := range []string{
		"http://a.test/", "http://a.test/court/1", "https://www.a.test/court/1?utm_source=x", "http://a.test/court/10", "http://a.test/courtyard",
		"http://a.test:8080/", "http://b.a.test/", "http://ab.test/", campus("a"), campus("b"), "http://c.test/%C3%84rger", "http://c.test/a%CC%88rger",
	} {
		records = append(records, [5]string{"response", url, "01-01", "200 OK", "January"}, [5]string{"response", url, "06-01", "200 OK", "June"})
	}
	l.imported("news", records...)
	listed := func() int { return strings.Count(get(t, 200, p+"/cdx?url=*.test").body, "\n") }
	for _, c := range []struct {
		api.BlockRequest
		want int
	}{
		{api.BlockRequest{URL: "a.test/court/1"}, 4}, {api.BlockRequest{URL: "a.test/court/1", From: new("202002")}, 2}, {api.BlockRequest{URL: "a.test/court/*"}, 6},
		{api.BlockRequest{URL: "a.test"}, 2}, {api.BlockRequest{URL: "a.test", Match: "host"}, 16}, {api.BlockRequest{URL: "*.a.test"}, 18},
		{api.BlockRequest{URL: "a.test/cuort/1"}, 0}, {api.BlockRequest{URL: campus("a")}, 4},
		{api.BlockRequest{URL: "c.test/ärger"}, 4}, {api.BlockRequest{URL: "c.test/Är*"}, 4},
	} {
		block := must(l.CreateBlock(t.Context(), c.BlockRequest))
		again := must(l.Block(t.Context(), block.ID))
		if hidden := len(records) - listed(); block.Captures != c.want || again.Captures != c.want || hidden != c.want || !block.CountedAll {
			t.Errorf("%s %s hides %d captures, not %d, and says %+v", c.URL, c.Match, hidden, c.want, block.Coverage)
		}
		if c.URL == campus("a") && !slices.Contains(block.Examples, campus("b")) {
			t.Errorf("the block does not say that it covers another id: %q", block.Examples)
		}
		must(0, l.DeleteBlock(t.Context(), block.ID))
	}
	l.private("drafts")
	l.save("drafts", trial)
	if block := must(l.CreateBlock(t.Context(), api.BlockRequest{URL: trial})); block.Captures != 1 {
		t.Errorf("a block in a private collection says %+v", block.Coverage)
	}
	if block := must(l.neighbour("other").CreateBlock(t.Context(), api.BlockRequest{URL: trial})); block.Captures != 0 {
		t.Errorf("another tenant's block says %+v", block.Coverage)
	}
}
