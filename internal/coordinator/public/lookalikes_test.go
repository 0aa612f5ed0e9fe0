package public_test

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
)

func TestABlocksAnswerNamesTheOtherAddressesOfItsPage(t *testing.T) {
	l := open(t)
	l.publish("news", api.AccessPublic)
	l.private("more")
	const story = "<title>Fined</title>Ada Quill was fined."
	page := func(url, body string) [5]string { return [5]string{"response", url, "01-01", "200 OK", body} }
	l.imported("news", page("http://a.test/story/", story), page("http://a.test/story/index.html", story),
		page("http://a.test/story/?print=1", "<title>Print</title>Ada Quill was fined."), page("http://a.test/story/other", "<title>Other</title>"),
		page("http://a.test/view?id=1", "one"), page("http://a.test/view?id=12", "twelve"), page("http://a.test/view?id=1&all=1", "all of one"),
		[5]string{"response", "http://a.test/story/?gone=1", "01-01", "404 Not Found", story})
	l.imported("more", page("http://m.a.test/amp/7", story+" In brief."))
	block := must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/story/"}))
	names := func(b api.Block, urls ...string) {
		t.Helper()
		if !slices.Equal(b.Lookalikes, urls) || b.LookalikeCount != len(urls) || b.MayHaveMore {
			t.Errorf("the block of %s says %+v, want %q", b.URL, b.Coverage, urls)
		}
	}
	names(block, "http://a.test/story/index.html", "http://a.test/story/?print=1", "http://m.a.test/amp/7")
	names(must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/story/index.html"})), "http://m.a.test/amp/7")
	names(must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/view?id=1"})), "http://a.test/view?id=1&all=1")
}
