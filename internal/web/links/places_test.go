package links

import (
	"encoding/json"
	"fmt"
	"html"
	"net/url"
	"strings"
	"testing"
	"unicode/utf16"

	"golang.org/x/text/encoding/htmlindex"
	"pgregory.net/rapid"
)

// An @ stands for dir.
var places = map[string]struct{ contentType, body, want string }{
	"a sitemap's extensions": {"text/xml", `<urlset><url><loc>a</loc><lastmod>2026-01-01</lastmod><image:image><image:loc>b</image:loc><image:license>@c</image:license></image:image>
		<sitemap-video:thumbnail_loc>d</sitemap-video:thumbnail_loc><v:content_loc>e</v:content_loc><v:player_loc>f</v:player_loc><v:uploader info="no">Me</v:uploader>
		<xhtml:link rel="alternate" hreflang="fr" href="g"/><news:title>@no more</news:title></url></urlset>`, "L:a L:b L:c L:d L:e L:f L:g"},
	"RSS": {"text/xml", `<rss><channel><docs>@no</docs><generator>@no</generator><image><url>a</url></image><atom:link rel="self" href="no"/><item><guid>@b</guid><guid>no</guid>
		<guid isPermaLink="false">@no</guid><comments>@c</comments><slash:comments>4</slash:comments><source url="d">Name</source><wfw:comment>@no</wfw:comment><trackback:ping>@no</trackback:ping>`, "L:a L:b L:c L:d"},
	"media and podcasts": {"application/rss+xml", `<rss><media:content url="a"><media:thumbnail url="b"/></media:content><itunes:image href="c"/><podcast:transcript url="d"/>
		<itunes:new-feed-url>@e</itunes:new-feed-url><podcast:source uri="f"/></rss>`, "L:a L:b L:c L:d L:e L:f"},
	"articles": {"text/xml", `<rss><description>See &lt;a href="a?b&amp;amp;c"&gt;</description><content:encoded> <![CDATA[<img src=b srcset="c 2x"]]><![CDATA[>]]></content:encoded></rss>`, "L:a?b&c L:b L:c"},
	"Atom": {"text/html", `<a:feed xmlns:a="http://www.w3.org/2005/Atom"><a:id>@no</a:id><a:icon>a</a:icon><a:logo>b</a:logo><a:uri>c</a:uri><a:link rel="related" href="d"/><a:link rel="edit" href="no"/>
		<a:content src="e"/><a:content type="xhtml"><div><a href="f">F</a><img src="g" srcset="h 2x"/></div></a:content></a:feed>`, "L:a L:b L:c L:d L:e L:f L:g L:h"},
	"bases": {"application/atom+xml", `<feed xml:base="x/"><entry xml:base="y/"><link href="a"/><link xml:base="../../" href="b"/><content type="html">&lt;img src=c></content></entry>
		<entry><link href="d"/></entry></feed>`, "L:x/y/a L:b L:x/y/c L:x/d"},
	"RSS 1.0":          {"text/xml", `<rdf:RDF><item><link>a<!-- <b> -->b<![CDATA[&c]]></link><enc:enclosure rdf:resource="d"/></item></rdf:RDF>`, "L:ab&c L:d"},
	"XSLT":             {"text/xsl", `<xsl:stylesheet xmlns="http://www.w3.org/1999/xhtml"><xsl:import href="a"/><xsl:include href="b"/><img src="{no}"/></xsl:stylesheet>`, "E:a E:b"},
	"XHTML within XML": {"text/xml", `<TEI xmlns:h="http://www.w3.org/1999/xhtml"><h:img src="a"/><h:a href="b">B</h:a></TEI>`, "E:a L:b"},
	"JSON Feed": {"application/feed+json", `{"version": "https://jsonfeed.org/version/1.1", "icon": "a", "items": [{"id": "@no", "tags": ["url", "no"], "url" : "\u00e9\/\ud83d\ude00", "image": "b",
		"banner_image": "c", "external_url": "d", "content_html": "<img src=\"e\">\n", "content_text": "<a href=no>", "attachments": [{"url": "f"},], "_own": {"page": "@g"}}]}`, "L:a L:%C3%A9/%F0%9F%98%80 L:b L:c L:d L:e L:f L:g"},
	"a manifest":           {"application/manifest+json", `{"icons": [{"src": "\u00e9"}]}`, "E:%C3%A9"},
	"a playlist as a page": {"text/html", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\na\n", "E:a"},
	"DASH in Latin-1":      {"text/html", "<?xml version='1.0' encoding='ISO-8859-1'?><MPD><Period><Representation><BaseURL>\xe9</BaseURL></Representation></Period></MPD>", "E:%C3%A9"},
	"applets": {"text/html", `<applet codebase=x archive="a.jar, b.jar" code=org.C.class></applet><applet code=D><param name=jnlp_href value=e.jnlp></applet>
		<object classid="java:F.class" codebase="y/"></object><embed code=G.class><object classid="clsid:1" codebase="no.cab" data=h>`, "E:x/a.jar E:x/b.jar E:x/org/C.class E:D.class E:e.jnlp E:y/F.class E:G.class E:h"},
	"meta elements": {"text/html", `<meta name=twitter:image:src content=a.png><meta name=citation_pdf_url content=b><meta name=citation_title content=no><link rel=image_src href=c>`, "E:a.png L:b E:c"},
	"srcdoc":        {"text/html", `<iframe srcdoc="<img src=&quot;a&quot;><a href=b>"></iframe><svg><feImage href=c /></svg>`, "E:a L:b E:c"},
}

func TestEveryPlaceInWhichAFormatWritesAURLIsSearched(t *testing.T) {
	for name, c := range places {
		if got := find(c.contentType, strings.ReplaceAll(c.body, "@", dir)); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func TestAURLIsTheSameHoweverAFeedSpellsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ref := "a" + rapid.StringOfN(rapid.RuneFrom([]rune(`ab/?&=;'"<>é東😀`)), 0, 12, -1).Draw(t, "name")
		var escaped, numbered string
		for _, unit := range utf16.Encode([]rune(ref)) {
			escaped += fmt.Sprintf(`\u%04x`, unit)
		}
		for _, r := range ref {
			numbered += fmt.Sprintf("&#%d;", r)
		}
		link := `<a href="` + html.EscapeString(ref) + `">`
		article, _ := json.Marshal(link)
		want := find("text/html;charset=utf-8", link)
		for _, c := range [][2]string{
			{"text/xml", "<rss><link>" + numbered + "</link>"}, {"text/xml", "<rss><link><![CDATA[" + ref + "]]></link>"},
			{"text/xml", "<rss><description>" + html.EscapeString(link) + "</description>"},
			{"application/feed+json", `{"url":"` + escaped + `"}`}, {"application/feed+json", `{"content_html":` + string(article) + `}`},
		} {
			if got := find(c[0], c[1]); got != want {
				t.Fatalf("%s: got %s, want %s", c[1], got, want)
			}
		}
	})
}

func TestAPageThatXSLTBuildsNeedsABrowserButAListDoesNot(t *testing.T) {
	const xsl = `<?xml-stylesheet type="text/xsl" href="a.xsl"?>`
	for body, want := range map[string]bool{xsl + "<letter/>": true, xsl + "<urlset/>": false, `<?xml-stylesheet type="text/css" href="a.css"?><letter/>`: false} {
		if _, summary := findIn(Document{URL: dir, ContentType: "text/xml", Body: []byte(body)}); summary.NeedsBrowser != want || (summary.Scripts != 0) != want {
			t.Errorf("%s: %+v", body, summary)
		}
	}
}

func TestASheetInAnUndeclaredOldEncodingGivesTheNameThatItsAuthorWrote(t *testing.T) {
	for label, name := range map[string]string{
		"windows-1251": "фон_сайта", "koi8-r": "Шапка", "windows-1250": "tło-żółte", "iso-8859-2": "pozadí-šedé", "windows-1253": "φόντο", "windows-1254": "başlık",
		"windows-1255": "רקע", "windows-1256": "خلفية", "windows-874": "พื้นหลัง", "euc-jp": "背景", "shift_jis": "ロゴ・表", "gbk": "背景图", "big5": "功能", "euc-kr": "배경img",
	} {
		encoding, _ := htmlindex.Get(label)
		for _, page := range []string{defaultCharset, ""} {
			got, _ := findIn(Document{URL: dir, ContentType: "text/css", Body: []byte(encodeIn(t, encoding, "p{b:url(a) url("+name+".png)}")), Inherited: page})
			if !strings.Contains(got, "E:"+url.PathEscape(name)+".png") {
				t.Errorf("%s in %s: found %s", name, label, got)
			}
		}
	}
}

func FuzzNoListBreaksTheSearch(f *testing.F) {
	for _, c := range places {
		f.Add(c.contentType, c.body)
	}
	f.Fuzz(func(t *testing.T, contentType, body string) {
		findIn(streamed(contentType, body))
	})
}
