package trouble

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestTheControlIsTheLatestPageAndAFileDoesOnlyForAnEmbed(t *testing.T) {
	var c Controls
	link, embed := crawl.Entry{URL: "http://a.test/bad", Path: "L"}, crawl.Entry{URL: "http://a.test/bad.png", Path: "E"}
	for _, step := range []struct {
		served            crawl.Entry
		answer            wire.Answer
		forLink, forEmbed string
	}{
		{crawl.Entry{URL: "http://a.test/cached"}, wire.Answer_CACHED, "", ""},
		{crawl.Entry{URL: "http://a.test/gone"}, wire.Answer_OTHER, "", ""},
		{crawl.Entry{URL: "https://a.test/"}, wire.Answer_PAGE, "", ""},
		{crawl.Entry{URL: "http://a.test/form", Details: crawl.Details("").With(crawl.Method, "POST")}, wire.Answer_PAGE, "", ""},
		{crawl.Entry{URL: "http://a.test/file"}, wire.Answer_FILE, "", "http://a.test/file"},
		{crawl.Entry{URL: "http://a.test/1"}, wire.Answer_PAGE, "http://a.test/1", "http://a.test/1"},
		{crawl.Entry{URL: "http://a.test/2"}, wire.Answer_PAGE, "http://a.test/2", "http://a.test/2"},
		{crawl.Entry{URL: "http://a.test/later"}, wire.Answer_FILE, "http://a.test/2", "http://a.test/2"},
	} {
		if c.Offer(step.served, step.answer); c.For(link) != step.forLink || c.For(embed) != step.forEmbed {
			t.Errorf("after %s the controls are %q and %q", step.served.URL, c.For(link), c.For(embed))
		}
	}
}

func TestOriginsBeyondTheBoundHaveThePageThatLedToTheURL(t *testing.T) {
	var c Controls
	for i := range 2 * maxOrigins {
		c.Offer(crawl.Entry{URL: fmt.Sprintf("http://h%d.test/", i)}, wire.Answer_PAGE)
	}
	if len(c.All()) != maxOrigins {
		t.Errorf("it keeps %d controls", len(c.All()))
	}
	for via, want := range map[string]string{"http://late.test/": "http://late.test/", "http://h0.test/": "", "": ""} {
		if got := c.For(crawl.Entry{URL: "http://late.test/bad", Via: via, Path: "L"}); got != want {
			t.Errorf("a link on %q has the control %q", via, got)
		}
	}
}
