package pagetext

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/andybalholm/cascadia"
	"golang.org/x/net/html"

	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/pdftext"
)

func of(fields, body string) string {
	return Of(strings.NewReader("HTTP/1.1 200 OK\r\n" + fields + "\r\n\r\n" + body))
}

func zipped(text string) string {
	var data bytes.Buffer
	w := gzip.NewWriter(&data)
	w.Write([]byte(text))
	w.Close()
	return data.String()
}

func TestTheTextIsWhatAReaderSees(t *testing.T) {
	const page = "Content-Type: text/html"
	body := zipped("<p>packed")
	for _, test := range [][3]string{
		{page, "<!doctype html><title>T</title><style>p{}</style><h1>Flood\n warning</h1><script>x = '<p>no'</script><p>It <b>r</b>ose<!-- no --> &amp; fell", "Flood warning\nIt rose & fell"},
		{page, "<table><tr><td>a<td>b<tr><td>c</table><x-card>d</x-card><x-card>e</x-card>", "a b\nc\nd e"},
		{page, "<template><template>no</template>no</template>Bundes&shy;tag<noscript><p>yes</p></noscript><template shadowrootmode=open>too</template>", "Bundestag\nyes\ntoo"},
		{page, "<P>1 < 2<iframe>no</iframe><noframes><p>no</noframes><textarea>a&amp;b</textarea><svg><title>no</title><text><![CDATA[&amp;]]></text></svg>", "1 < 2\na&b &amp;"},
		{page, "<svg><title/></svg>after an icon", "after an icon"},
		{page, strings.Repeat(" ", 2000) + "<p>Élection", "Élection"},
		{page, "<p>\xc9lection", "Élection"},
		{page, "<meta charset=koi8-r><p>\xcd\xc9\xd2", "мир"},
		{page + "; charset=shift_jis", "<meta charset=utf-8><p>\x93\xfa\x96\x7b", "日本"},
		{page, "\xff\xfe<\x00p\x00>\x00\xe9\x00", "é"},
		{"Content-Type: application/xhtml+xml", `<?xml version="1.0" encoding="koi8-r"?><html><script src="a.js"/><p>` + "\xcd\xc9\xd2</p></html>", "мир"},
		{page + "\r\nContent-Encoding: gzip\r\nTransfer-Encoding: chunked", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body), "packed"},
		{"Content-Type: text/plain", "a <b>\r\n\r\nc\x00d", "a <b>\nc d"},
		{"Server: old", "<html><p>untyped", "untyped"},
		{"Content-Type: image/png", "<p>no", ""},
	} {
		if got := of(test[0], test[1]); got != test[2] {
			t.Errorf("%.80q has the text %q, want %q", test[1], got, test[2])
		}
	}
	if got := of(page+"\r\nContent-Encoding: gzip", zipped(strings.Repeat("é", 10<<20))); len(got) != links.MaxTextBytes {
		t.Errorf("a huge page has %d bytes of text", len(got))
	}
}

func FuzzTheTextIsAlwaysTidy(f *testing.F) {
	f.Add("text/html; charset=utf-8", "<p>a \xff&#0; <template> <br>b</svg>")
	f.Add("text/html", "<meta charset=iso-2022-jp>\x1b$B<<\x1b(B")
	f.Fuzz(func(t *testing.T, contentType, body string) {
		if got := of("Content-Type: "+contentType, body); !utf8.ValidString(got) || strings.Join(strings.Fields(got), " ") != strings.ReplaceAll(got, "\n", " ") {
			t.Errorf("the text is %q", got)
		}
	})
}

func TestAPartHasOnlyTheTextOfItsElements(t *testing.T) {
	const page = "<meta charset=koi8-r><title>\xcd\xc9\xd2 &amp; more</title><nav>menu</nav><main>a &lt;b<div class=x>\xcd\xc9\xd2<script>no</script></div></main><table><td class=x>c<td class=x>d</table>"
	for selector, want := range map[string]string{"main": "a <b\nмир", ".x": "мир\nc\nd", "main, main .x": "a <b\nмир", "#absent": "menu\na <b\nмир\nc d", "script": ""} {
		part, err := ParsePart(selector)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := Extract(t.Context(), []byte(page), "text/html", Options{Part: part}); err != nil || got != (Page{Title: "мир & more", Text: want, IsPart: selector != "#absent"}) {
			t.Errorf("%s gives %#v and %v, want %#v", selector, got, err, want)
		}
	}
	for _, bad := range []string{"", "main >", "a ~ b", "a:has(b)", ":not(a b)", strings.Repeat("a ", maxSelectorBytes)} {
		if _, err := ParsePart(bad); err == nil {
			t.Errorf("%.20q passes for a selector", bad)
		}
	}
}

func TestAPartMatchesWhatCascadiaDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	element := func() string {
		return pick("div", "section", "*", ".a", "div.a", `[id="b c"]`, ":not(.a)", "div:nth-child(2)", ":first-child")
	}
	for range 2000 {
		page, selector := "", element()
		for i := range 30 {
			page += pick("<div>", "<div class=a>", "<section id='b c'>", "</div>", "</section>") + fmt.Sprint(i, " ")
		}
		for range r.IntN(4) {
			selector += pick(" ", " ", ">", " + ", ", ") + element()
		}
		root, _ := html.Parse(strings.NewReader(page))
		var markup bytes.Buffer
		matcher := cascadia.MustCompile(selector)
		var visit func(*html.Node)
		visit = func(n *html.Node) {
			if n.Type == html.ElementNode && matcher.Match(n) {
				html.Render(&markup, n)
				return
			}
			for inner := range n.ChildNodes() {
				visit(inner)
			}
		}
		visit(root)
		part, err := ParsePart(selector)
		if err != nil {
			t.Fatal(err)
		}
		got, found := part.textIn([]byte(page))
		if _, want := links.Text(markup.Bytes(), "text/html"); got != want || found != (markup.Len() > 0) {
			t.Fatalf("%s finds %q in %s, want %q", selector, got, page, want)
		}
	}
	part, _ := ParsePart("p, x" + strings.Repeat(" div", 50))
	if got, _ := part.textIn([]byte(strings.Repeat("<div>a", 400) + "<p>end")); got != "end" {
		t.Errorf("a selector that cascadia would never finish finds %q", got)
	}
}

func TestAPDFOverTheLimitIsCut(t *testing.T) {
	long.Only(t)
	pdfs := pdftext.NewReader(pdftext.MostMemory)
	defer pdfs.Close()
	for size, want := range map[int]bool{100: false, pdftext.MaxBytes: true} {
		response := strings.NewReader("HTTP/1.1 200 OK\r\n\r\n%PDF-1.4\n%" + strings.Repeat("x", size))
		if page, err := Saved(t.Context(), response, Options{PDFs: pdfs}); err != nil || page.IsCut != want {
			t.Errorf("%d bytes give %+v and %v", size, page, err)
		}
	}
}
