package links

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/harborlight/fairshare/internal/crawl"
)

const dir = "http://site.test/dir/"

// find lists a document's links as "L:a E:b", relative to dir where they can be.
func find(contentType, body string) string {
	var found []string
	new(Finder).Find(Document{URL: dir + "page", ContentType: contentType, Body: []byte(body)}, func(url []byte, hop crawl.Hop) {
		found = append(found, fmt.Sprintf("%c:%s", hop, strings.TrimPrefix(string(url), dir)))
	})
	return strings.Join(found, " ")
}

func TestLinksBeyondWhatIsKeptAreFoundOnceUnderALateBase(t *testing.T) {
	for _, n := range []int{maxRefs - 1, maxRefs, maxRefs + 1} {
		got := find("text/html", strings.Repeat("<a href=a>", n)+"<base href=b/>")
		if want := strings.Repeat(" L:b/a", n)[1:]; got != want {
			t.Errorf("of %d links, found %d: %.40s", n, strings.Count(got, "L:"), got)
		}
	}
}

func htmlExamples() [][2]string {
	return [][2]string{
		// What is followed.
		{`<A HREF=a><area href='b'><a name=c><a href=mailto:d><form action=e>`, "L:a L:b"},
		{`<img src=a srcset="b 1x,c, d,e 2x (f, g), data:h,i"><source src=j srcset=k>`, "E:a E:b E:c E:d,e E:j E:k"},
		{`<script src=a></script><iframe src=b></iframe><video src=c poster=d><audio src=e><object data=f>`, "E:a E:b E:c E:d E:e E:f"},
		{`<frame src=a><embed src=b><track src=c><input type=IMAGE src=d><input src=no><td background=e>`, "E:a E:b E:c E:d E:e"},
		{`<link href=a rel="alternate StyleSheet"><link rel="shortcut icon" href=b><link rel=apple-touch-icon href=c>`, "E:a E:b E:c"},
		{`<link rel=canonical href=a><link rel=preconnect href=b><link rel=search href=c>`, ""},
		{`<meta content="0; URL = 'a b'c" http-equiv=Refresh><meta http-equiv=refresh content="1.5,d">`, "L:a%20b L:d"},
		{`<meta http-equiv=refresh content=5><meta http-equiv=refresh content="url=a"><meta name=x content="0;url=b">`, ""},
		{`<p style="background:url(&quot;a&quot;)"><style>@import "b&amp;";</style>`, "E:a E:b&amp;"},
		{`<img src=""><img src=" #x"><img src><a href="">`, "L:page"},
		{`<a href=a><base target=x><base href="/new/"><base href="/later/">`, "L:http://site.test/new/a"},
		{`<base href="javascript:"><a href=a>`, "L:a"},
		// Attributes.
		{`<a title="href=no >" href = a href=no><a/href="b"x><a href=c/><a =href=no><a href="cut`, "L:a L:b L:c/"},
		{`<a href="?a&amp;b&copy=1&copyx;&copy;&lt&#65;&#x42&#x80;&#0;&#;&">`, "L:page?a&b&copy=1&copyx;%C2%A9%3CAB%E2%82%AC%EF%BF%BD&"},
		// Where markup is not markup.
		{`<!-- <a href=no> --><!--><a href=a><!---!><a href=no>--!><a href=b><?x <a href=no><a href=c>`, "L:a L:b L:c"},
		{`<title><a href=no></title><textarea></textareas><a href=no></TEXTAREA ><a href=a><plaintext><a href=no>`, "L:a"},
		{`<script>"<a href=no>"<!--<script></script><a href=no>--></script><a href=a>`, "L:a"},
		{`<script/><a href=no></script></p title="><a href=no>">1 < 2 <<a href=a>`, "L:a"},
		{`<noscript><img src=a></noscript><noframes><a href=b></noframes>`, "E:a L:b"},
		{`<svg><title/><a xlink:href=a><image href=b /><use href="#c"/><![CDATA[ > <a href=no>]]></svg><a href=d>`, "L:a E:b L:d"},
		{`<svg/><title><a href=no></title><svg><a href=a>`, "L:a"},
	}
}

func TestHTML(t *testing.T) {
	for _, e := range htmlExamples() {
		if got := find("text/html", e[0]); got != e[1] {
			t.Errorf("%s\n got %s\nwant %s", e[0], got, e[1])
		}
	}
}

func cssExamples() [][2]string {
	return [][2]string{
		{`@import "a"; @IMPORT/* c */'b' print; @import url(c);`, "E:a E:b E:c"},
		{`p{background:URL( a ),url( "b c" ),url(d\)\65 f),url('g\` + "\n" + `h')}`, "E:a E:b%20c E:d)ef E:gh"},
		{`/* url(no) */ p{content:"url(no) \" url(no)";a:myurl(no);b:url(n o);c:url(#f);d:url();e:url(a)}`, "E:a"},
		{`@namespace svg url(http://www.w3.org/2000/svg); p{b:url(data:image/png;base64,AA==) url(a)}`, "E:a"},
		{"p{content:'spoilt\n;b:url(a)} p{b:url(cut", "E:a"},
	}
}

func TestCSS(t *testing.T) {
	for _, e := range cssExamples() {
		if got := find("text/css", e[0]); got != e[1] {
			t.Errorf("%s\n got %s\nwant %s", e[0], got, e[1])
		}
	}
}

func TestTheContentTypeDecidesWhatIsSearched(t *testing.T) {
	const body = ` <script src="a"/><a href="b"/>`
	for contentType, want := range map[string]string{
		"TEXT/HTML ; charset=nonsense": "E:a", "": "E:a", "application/xhtml+xml": "E:a L:b", "text/plain": "", "image/png": "",
	} {
		if got := find(contentType, body); got != want {
			t.Errorf("%q: got %q, want %q", contentType, got, want)
		}
	}
	if got := find("", "GIF89a<a href=no>"); got != "" {
		t.Errorf("found %q in an image", got)
	}
}

func TestPathsAreInUTF8AndQueriesInThePagesEncoding(t *testing.T) {
	for _, c := range []struct{ encoding, contentType, body, want string }{
		{"utf-8", "text/html", `<a href=é?é>`, "L:%C3%A9?%C3%A9"},
		{"windows-1252", "text/html", `<a href=é?é>`, "L:%C3%A9?%E9"},
		{"utf-8", "text/html; charset=latin1", "\uFEFF<a href=é?é>", "L:%C3%A9?%C3%A9"},
		{"windows-1252", `text/html;charset="ISO-8859-1"`, `<meta charset=koi8-r><a href="?&eacute;&a&#1103;;#é">`, "L:page?%E9&a%26%231103%3B;"},
		{"koi8-r", "text/html", `<a href=я?я><meta charset=koi8-r>`, "L:%D1%8F?%D1"},
		{"shift_jis", "text/html", `<meta http-equiv=content-type content="text/html; charset=sjis"><a href=表?表>`, `L:%E8%A1%A8?%95\`},
		{"iso-2022-jp", "text/html; charset=iso-2022-jp", `<a href="あ">`, "L:%E3%81%82"},
		{"utf-16le", "text/html", "\uFEFF<a href=é?é>", "L:%C3%A9?%C3%A9"},
		{"utf-16be", "text/html; charset=utf-16be", "<a href=é>", "L:%C3%A9"},
		{"utf-8", "text/html", "<meta charset=utf-16><a href=é>", "L:%C3%A9"},
		{"koi8-r", "application/xhtml+xml", `<?xml version="1.0" encoding="koi8-r"?><a href="я"/>`, "L:%D1%8F"},
		{"koi8-r", "text/css", `@charset "koi8-r"; p{b:url(я?я)}`, "E:%D1%8F?%D1%8F"},
	} {
		encoding, _ := htmlindex.Get(c.encoding)
		body, err := encoding.NewEncoder().String(c.body)
		if got := find(c.contentType, body); err != nil || got != c.want {
			t.Errorf("%s in %s: got %s, want %s (%v)", c.body, c.encoding, got, c.want, err)
		}
	}
}

// A quadratic search would take hours over these, and time the test out.
func TestHostileDocumentsTakeLinearTime(t *testing.T) {
	for _, c := range [][2]string{
		{"", "<"}, {"<!--", "->"}, {"<script><!--", "<script>"}, {"<title>", "</"}, {"<a ", "a "}, {"<svg>", "<![CDATA["},
		{"<style>", "url("}, {"<style>", "'\n"}, {"<a href='", "&a"}, {"<a href='", "&#"}, {"<a href='", "a/../"}, {"<img srcset='", "a (,"},
		{"<a href='//", "@"}, {"<base href='/" + strings.Repeat("a", 1<<20) + "/'>", "<a href=..>"},
	} {
		body := []byte(c[0] + strings.Repeat(c[1], 1<<20/len(c[1])) + "'>")
		new(Finder).Find(Document{URL: dir, ContentType: "text/html", Body: body}, func([]byte, crawl.Hop) {})
	}
}

func TestLinksAllocateNothing(t *testing.T) {
	var f Finder
	link := `<a href="../a?b=1&amp;c=2"><img srcset="a 1x, //cdn.test/b 2x" style="background: url(c)">`
	doc := Document{URL: dir, ContentType: "text/html; charset=utf-8", Body: []byte(strings.Repeat(link, 100))}
	if n := testing.AllocsPerRun(10, func() { f.Find(doc, func([]byte, crawl.Hop) {}) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func FuzzFindYieldsOnlyPrintableURLs(f *testing.F) {
	for _, e := range htmlExamples() {
		f.Add("text/html;charset=euc-kr", e[0])
	}
	for _, e := range cssExamples() {
		f.Add("text/css", e[0])
	}
	f.Fuzz(func(t *testing.T, contentType, body string) {
		new(Finder).Find(Document{URL: dir, ContentType: contentType, Body: []byte(body)}, func(url []byte, _ crawl.Hop) {
			if !strings.HasPrefix(string(url), "http") || strings.ContainsFunc(string(url), func(c rune) bool { return c <= ' ' || c > '~' }) {
				t.Errorf("found %q", url)
			}
		})
	})
}
