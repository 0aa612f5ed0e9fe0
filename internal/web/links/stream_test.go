package links

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func streamed(contentType, body string) Document {
	return Document{
		URL: dir + "urls.txt", ContentType: contentType, Body: []byte(body[:min(len(body), MaxBytes+1)]),
		Stream: func(limit int64, use func(io.Reader)) { use(io.LimitReader(strings.NewReader(body), limit)) },
	}
}

func TestEachURLOfALongSitemapIsFoundOnceAndWhole(t *testing.T) {
	const urls = 50_000
	for name, c := range map[string]struct{ contentType, start, entry string }{
		"XML":      {"text/xml", "\uFEFF<?xml version='1.0'?><urlset>", "<url><loc>%s</loc><!-- <loc>no</loc>%s --></url>\n"},
		"prefixed": {"text/html", "<ns0:urlset>", "<ns0:url><ns0:loc><![CDATA[%s]]></ns0:loc><ns1:title>no%s</ns1:title></ns0:url>"},
		"JSON":     {"application/feed+json", `{"items": [`, `{"url": "%s", "title": "\"url\": %s"},`},
		"text":     {"text/plain", "\uFEFF", " %s\r%s\n"},
	} {
		var body strings.Builder
		body.WriteString(c.start)
		url := func(i int) string { return fmt.Sprint(dir, strings.Repeat("a", i%400), i) }
		for i := range urls {
			fmt.Fprintf(&body, c.entry, url(i), strings.Repeat(" ", 150))
		}
		found := 0
		summary := new(Finder).Find(streamed(c.contentType, body.String()), func(got []byte, _ crawl.Hop) {
			if string(got) != url(found) {
				t.Fatalf("%s: URL %d is %s", name, found, got)
			}
			found++
		})
		if found != urls || summary.CutShort || body.Len() <= MaxBytes {
			t.Errorf("%s: found %d in %d bytes; cut short: %t", name, found, body.Len(), summary.CutShort)
		}
	}
}

func TestABaseHoldsFromOnePieceOfALongFeedToTheNext(t *testing.T) {
	var body strings.Builder
	body.WriteString(`<feed xml:base="f/">`)
	entries := 0
	for ; body.Len() <= MaxBytes; entries++ {
		fmt.Fprintf(&body, `<entry xml:base="%d/">%*s<link xml:base="l/" href="a"/>%[2]*[3]s</entry>`, entries, entries%999, "")
	}
	found := 0
	summary := new(Finder).Find(streamed("text/xml", body.String()), func(got []byte, _ crawl.Hop) {
		if string(got) != fmt.Sprint(dir, "f/", found, "/l/a") {
			t.Fatalf("URL %d is %s", found, got)
		}
		found++
	})
	if found != entries || summary.CutShort {
		t.Errorf("found %d of %d; cut short: %t", found, entries, summary.CutShort)
	}
}

func TestASearchThatIsCutShortSaysSo(t *testing.T) {
	blanks := strings.Repeat(" ", maxListBytes)
	for i, c := range []struct {
		contentType, body string
		cutShort          bool
	}{
		{"text/html", "<p>" + blanks[:MaxBytes], true},
		{"text/xml", "<urlset>" + blanks[:MaxBytes], true},
		{"text/xml", "<urlset>" + strings.Repeat("<url>"+blanks[:1019], maxListBytes>>10), true},
		{"text/javascript", blanks[:maxScriptBytes] + `import "./a"`, true},
		{"application/pdf", "1 0 obj <</URI(a endobj", true},
		{"text/html", "<script>" + blanks[:maxScriptBytes] + `import "./a"`, true},
		{"text/xml", "<feed>" + strings.Repeat("<a xml:base='a/'>", maxBases+1), true},
		{"text/css", "p{b:url(\xf4\xee\xed)}" + blanks[:maxGuessedBytes], true},
		{"text/xml", "<data>" + blanks[:MaxBytes], false},
		{"text/html", blanks[:MaxBytes], false},
	} {
		if _, summary := findIn(streamed(c.contentType, c.body)); summary.CutShort != c.cutShort {
			t.Errorf("document %d is cut short: %t", i, summary.CutShort)
		}
	}
}

type spaces struct{}

func (spaces) Read(p []byte) (int, error) { return copy(p, strings.Repeat(" ", len(p))), nil }

func TestAPDFIsSearchedUpToItsBoundAndBeyondItSaysSo(t *testing.T) {
	long.Only(t)
	for padding, whole := range map[int64]bool{maxPDFBytes - 100: true, maxPDFBytes: false} {
		file := io.MultiReader(strings.NewReader("%PDF-1.4\n"), io.LimitReader(spaces{}, padding), strings.NewReader("1 0 obj<</URI(last)>>endobj\n"))
		got, summary := findIn(Document{URL: dir, ContentType: "application/pdf", Stream: func(limit int64, use func(io.Reader)) { use(io.LimitReader(file, limit)) }})
		if (got == "L:last") != whole || summary.CutShort == whole {
			t.Errorf("after %d bytes it finds %q, and is cut short: %t", padding, got, summary.CutShort)
		}
	}
}
