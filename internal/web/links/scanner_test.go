package links

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestIndexFromFindsWhatTheLibraryFinds(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		text := make([]byte, r.IntN(48))
		for i := range text {
			text[i] = "<==;;;\xbc\xbc\x00\x00aaaaaaaaaa"[r.IntN(20)] // These differ from '<' by one, or in one bit.
		}
		at := r.IntN(len(text) + 1)
		want := len(text)
		if skip := bytes.IndexByte(text[at:], '<'); skip >= 0 {
			want = at + skip
		}
		if got := indexFrom(text, at, '<'); got != want {
			t.Fatalf("in %q from %d: at %d, want %d", text, at, got, want)
		}
	}
}

func TestATagInheritsNothingFromTheOneBefore(t *testing.T) {
	for _, c := range []struct {
		page  string
		links int
	}{
		{`<html><x:img/><p data-src="/only/for/media.txt"/></html>`, 0},
		{`<html><i data-method="post"/><a href="/b">b</a></html>`, 1},
		{`<html><a href="/b">b</a><a rel="x">c</a></html>`, 1},
	} {
		found := 0
		new(Finder).Find(Document{URL: "http://example.test/", ContentType: "application/xhtml+xml", Body: []byte(c.page)}, func([]byte, crawl.Hop) { found++ })
		if found != c.links {
			t.Errorf("%s has %d links, want %d", c.page, found, c.links)
		}
	}
}
