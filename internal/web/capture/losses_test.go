package capture

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/harborlight/fairshare/internal/crawl"
)

func count(links crawl.Links) (n int) {
	for range links.Each() {
		n++
	}
	return n
}

func TestNoLinkIsLostWithoutAWarning(t *testing.T) {
	var page, annotations, wide strings.Builder
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		name := fmt.Sprintf("%016x%016x%016x%016x", random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
		fmt.Fprintf(&page, "<a href=%s>", name)
		fmt.Fprintf(&annotations, "1 0 obj<</URI(%s)>>endobj\n", name)
	}
	w, _ := zstd.NewWriter(&wide, zstd.WithWindowSize(128<<20))
	io.WriteString(w, page.String())
	w.Close()
	packed, small := gzipped(page.String()), gzipped("<a href=a>")
	film := `<MPD mediaPresentationDuration="PT2H"><Period><AdaptationSet><SegmentTemplate duration="2" media="$RepresentationID$/$Number$?` + strings.Repeat("signature", 80) + `"/>`
	for i := range 8 {
		film += fmt.Sprintf(`<Representation id="%d"/>`, i)
	}
	for name, c := range map[string]struct {
		response string
		links    int // zero if it must warn
	}{
		"gzip that breaks off":    {respond(200, packed[:len(packed)/2], isHTML, isGzip), 0},
		"gzip that is damaged":    {respond(200, small[:10]+"\xff"+small[11:], isHTML, isGzip), 0},
		"gzip with a bad header":  {respond(200, small[:2]+"\xff"+small[3:], isHTML, isGzip), 0},
		"gzip and then a comment": {respond(200, small+"<!-- from the cache -->", isHTML, isGzip), 1},
		"gzip and then a newline": {respond(200, small+"\n", isHTML, isGzip), 1},
		"a large window":          {respond(200, wide.String(), isHTML, "Content-Encoding: zstd"), 20_000},
		"a bibliography":          {respond(200, annotations.String(), "Content-Type: application/pdf"), 20_000},
		"interstitials":           {respond(200, `{"ASSETS": [{"URI": "a.m3u8", "DURATION": 9}]}`, "Content-Type: application/json"), 1},
		"a signed film":           {respond(200, film+"</AdaptationSet></Period></MPD>", isHTML), 28_800},
	} {
		found, err := Page(io.Discard, exchange(t, c.response), pageProvenance(), hostScope(t, pageURL))
		if warns := slices.Contains(found.Warnings, crawl.WarnSearchCutShort); err != nil || warns != (c.links == 0) || !warns && count(found.Links) != c.links {
			t.Errorf("%s: %d links, %v, %v", name, count(found.Links), found.Warnings, err)
		}
	}
}

func TestEverySitemapOfARobotsFileIsFollowed(t *testing.T) {
	const sitemaps = 10_000
	var body strings.Builder
	for i := range sitemaps {
		fmt.Fprintf(&body, "Sitemap: http://site.test/%d.xml\n", i)
	}
	file, err := Robots(io.Discard, exchange(t, respond(200, body.String())), pageProvenance())
	if found := file.Sitemaps(pageProvenance().Entry, hostScope(t, pageURL), func() bool { return true }); err != nil || count(found.Links) != sitemaps {
		t.Errorf("%d were found: %v", count(found.Links), err)
	}
}
