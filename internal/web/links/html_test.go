package links

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/net/html"

	"github.com/harborlight/fairshare/internal/crawl"
)

// tokenizerRefs is what htmlScanner should find, by way of a complete tokenizer.
// It shares only the list of elements and attributes with it.
func tokenizerRefs(page []byte) (refs []string) {
	s := htmlScanner{text: []byte(" ")}
	tokenize(&s, page)
	return describe(&s, func(r ref) []byte { return r.in(s.text) })
}

func tokenize(s *htmlScanner, page []byte) {
	keep := func(value string) span {
		s.text = append(s.text, value...)
		return span{int32(len(s.text) - len(value)), int32(len(s.text))}
	}
	z := html.NewTokenizer(bytes.NewReader(page))
	for inStyle, inFallback := false, false; z.Next() != html.ErrorToken; z.AllowCDATA(s.foreign > 0) {
		token := z.Token()
		if inStyle && token.Type == html.TextToken {
			s.add(keep(token.Data), styleElement)
		}
		if templates := s.templates; inFallback && token.Type == html.TextToken {
			s.inFallback = true
			tokenize(s, []byte(token.Data))
			s.inFallback, s.foreign, s.templates = false, 0, templates
		}
		inStyle, inFallback = false, false
		isForeignRoot := token.Data == "svg" || token.Data == "math"
		switch token.Type {
		case html.EndTagToken:
			if isForeignRoot && s.foreign > 0 {
				s.foreign--
			} else if token.Data == "template" && s.templates > 0 {
				s.templates--
			}
		case html.StartTagToken, html.SelfClosingTagToken:
			var t tag
			for _, attribute := range token.Attr {
				t.set([]byte(attribute.Key), keep(attribute.Val))
			}
			s.element([]byte(token.Data), &t)
			for _, attribute := range token.Attr {
				if syntax, followed := lazySyntax([]byte(attribute.Key), []byte(attribute.Val), t.isMedia); followed {
					s.add(keep(attribute.Val), syntax)
				}
			}
			closed := token.Type == html.SelfClosingTagToken
			isFallback := slices.Contains([]string{"noscript", "noframes", "noembed"}, token.Data)
			if isFallback && s.inFallback || s.foreign > 0 && (closed || !slices.Contains([]string{"script", "style", "plaintext"}, token.Data)) {
				z.NextIsNotRawText()
			} else {
				inStyle, inFallback = token.Data == "style", isFallback
			}
			if isForeignRoot && !closed {
				s.foreign++
			} else if token.Data == "template" && !(closed && s.foreign > 0) {
				s.templates++
			}
		}
	}
}

func scannerRefs(page []byte) []string {
	var s htmlScanner
	s.scan(page, formatHTML)
	// Scripts are tested with the examples. Where they end shows in the refs that follow them.
	s.refs = slices.DeleteFunc(s.refs, func(r ref) bool { return r.syntax == scriptElement || r.syntax == importMap || r.syntax == menuHandler })
	for i := range s.refs {
		if s.refs[i].syntax == foreignStyleElement {
			s.refs[i].syntax = styleElement
		}
	}
	return describe(&s, func(r ref) []byte {
		if r.syntax == styleElement {
			return r.in(page)
		}
		return appendUnescaped(nil, r.in(page))
	})
}

func describe(s *htmlScanner, value func(ref) []byte) (refs []string) {
	for _, r := range append(s.refs, ref{span: s.base}) {
		if text := value(r); len(text) > 0 {
			// The tokenizer rewrites carriage returns, which URLs drop anyway.
			refs = append(refs, fmt.Sprintf("%d %s", r.syntax, strings.NewReplacer("\r", "", "\n", "").Replace(string(text))))
		}
	}
	return refs
}

func agreeWithTokenizer(t *testing.T, page []byte) {
	t.Helper()
	if got, want := scannerRefs(page), tokenizerRefs(page); !slices.Equal(got, want) {
		t.Fatalf("%.300q\n got %.300q\nwant %.300q", page, got, want)
	}
}

func TestRandomMarkupAgreesWithTheTokenizer(t *testing.T) {
	pieces := strings.Split(`<a href=x>,<a href=x>,<a , href,=,",',>,>,<,/,</, ,-,--,!,<!--,-->,<script,</script,<script>,</script>,<style>,</style>,`+
		`<title>,</title>,<svg>,</svg>,<![CDATA[,]]>,<noscript>,</noscript>,&,amp,;,&#,65,copy,x`, ",")
	random := rand.New(rand.NewPCG(1, 1))
	for range 30_000 {
		var page []byte
		for range random.IntN(16) {
			page = append(page, pieces[random.IntN(len(pieces))]...)
		}
		agreeWithTokenizer(t, page)
	}
}

func FuzzScannerAgreesWithTheTokenizer(f *testing.F) {
	for _, e := range htmlExamples() {
		f.Add([]byte(e[0]))
	}
	f.Fuzz(func(t *testing.T, page []byte) {
		// The scanner leaves NUL as it is, and does not decode the keywords in rel, type and http-equiv.
		lower := strings.ToLower(string(page))
		hasKeywords := strings.Contains(lower, "rel") || strings.Contains(lower, "type") || strings.Contains(lower, "equiv") ||
			strings.Contains(lower, "name") || strings.Contains(lower, "property") || strings.Contains(lower, "data-")
		if utf8.Valid(page) && !strings.Contains(lower, "\x00") && !(hasKeywords && strings.Contains(lower, "&")) {
			agreeWithTokenizer(t, page)
		}
	})
}

// manualPages returns the library reference in Debian's python3.11-doc.
func manualPages(t testing.TB) (pages [][]byte) {
	paths, _ := filepath.Glob("/usr/share/doc/python3.11/html/library/*.html")
	if len(paths) == 0 && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "1" {
		t.Fatal("needs python3.11-doc")
	} else if len(paths) == 0 {
		t.Skip("needs python3.11-doc")
	}
	for _, path := range paths {
		page, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		pages = append(pages, page)
	}
	return pages
}

func TestRealPagesAgreeWithTheTokenizer(t *testing.T) {
	for _, page := range manualPages(t) {
		agreeWithTokenizer(t, page)
	}
}

// BenchmarkManual takes the pages of 15 to 60 KB, one for each operation.
func BenchmarkManual(b *testing.B) {
	pages := slices.DeleteFunc(manualPages(b), func(page []byte) bool { return len(page) < 15_000 || len(page) > 60_000 })
	b.Run("find and resolve", func(b *testing.B) {
		var f Finder
		for i := 0; b.Loop(); i++ {
			f.Find(Document{URL: dir, ContentType: "text/html", Body: pages[i%len(pages)]}, func([]byte, crawl.Hop) {})
		}
	})
	b.Run("tokenizer alone", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			for z := html.NewTokenizer(bytes.NewReader(pages[i%len(pages)])); z.Next() != html.ErrorToken; {
				for more := true; more; {
					_, _, more = z.TagAttr()
				}
			}
		}
	})
}
