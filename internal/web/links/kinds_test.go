package links

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestFilesThatOnlyListsAndViewersNameAreFound(t *testing.T) {
	const keys = `<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Prefix/><Contents><Key>a b?.pdf</Key></Contents><Contents><Key>d/e</Key></Contents>`
	for _, c := range []struct{ path, kind, body, want string }{
		{"/p/a.m3u", "audio/x-mpegurl", "# b.mp3\r\n1.mp3\r\nhttp://b.test/live?x=1\r\n", "E/p/1.mp3 Ehttp://b.test/live?x=1"},
		{"/a.m3u8", "text/plain", "Forbidden", ""},
		{"/radio", "audio/x-scpls", "[playlist]\nFile1=/1.mp3?a=b\nTitle1=2.mp3\nNumberOfEntries=1", "E/1.mp3?a=b"},
		{"/a.ram", "audio/x-pn-realaudio", "http://a.test/1.rm\n--stop--\n", "E/1.rm"},
		{"/", "application/xml", keys + `<IsTruncated>false</IsTruncated></ListBucketResult>`, "L/a%20b%3F.pdf L/d/e"},
		{"/b?marker=0", "application/xml", keys + `<IsTruncated>true</IsTruncated></ListBucketResult>`, "L/b/a%20b%3F.pdf L/b/d/e L/b?marker=d%2Fe"},
		{"/?list-type=2", "application/xml", `<ListBucketResult><CommonPrefixes><Prefix>f/</Prefix></CommonPrefixes><IsTruncated>true</IsTruncated>` +
			`<NextContinuationToken>t=</NextContinuationToken></ListBucketResult>`, "L/?list-type=2&prefix=f%2F L/?continuation-token=t%3D&list-type=2"},
		{"/", "text/html", `<iframe src="//v.test/?x=1&src=http%3A%2F%2Fa.test%2F1.docx"></iframe>`, "Ehttp://v.test/?x=1&src=http%3A%2F%2Fa.test%2F1.docx L/1.docx"},
		{"/", "text/html", `<a href="//v.test/?u=http://a.test/page&m=http://b.test/1.png">`, "Lhttp://v.test/?u=http://a.test/page&m=http://b.test/1.png"},
		{"/", "text/html", `<div data-srcset="/1.jpg 1x, /2.jpg 2x">`, "E/1.jpg E/2.jpg"},
		{"/", "text/html", `<div data-src="1.mp4" data-title="2.mp4" data-webm="/f/3.webm?x#t=1" data-note="see /4.mp3">`, "E/1.mp4 E/f/3.webm?x"},
		{"/x/s.xsl", "text/xsl", `<xsl:stylesheet><xsl:import href="t.xsl"/><link rel="stylesheet" href="/s.css"/><style>a { background: url(b.png) }</style>` +
			`<img src="logo.png"/><img src="{image:loc}"/><a href="/no"/></xsl:stylesheet>`, "E/x/t.xsl E/s.css E/maps/b.png E/maps/logo.png"},
		{"/t/tour.xml", "text/xml", `<krpano><scene thumburl="%VIEWER%/s.jpg"><image><cube url="%s.jpg"/></image></scene></krpano>`,
			"E/t/s.jpg E/t/l.jpg E/t/f.jpg E/t/r.jpg E/t/b.jpg E/t/u.jpg E/t/d.jpg"},
		{"/tour.xml", "text/xml", `<krpano><image><flat url="l%l/%0v_%h.jpg" multires="512,512x100,1000x200"/></image></krpano>`, "E/l1/01_1.jpg E/l2/01_1.jpg E/l2/01_2.jpg"},
		{"/tour.xml", "text/xml", `<krpano><image tilesize="9" baseindex="0"><level tiledimagewidth="9" tiledimageheight="10"><sphere url="%v_%h.jpg"/></level></image></krpano>`, "E/0_0.jpg E/1_0.jpg"},
		{"/tour.xml", "text/xml", `<krpano><image><cube url="%s%v%h.jpg" multires="1,99999999"/></image></krpano>`, ""},
	} {
		var got []string
		new(Finder).Find(Document{URL: "http://a.test" + c.path, ContentType: c.kind, Body: []byte(c.body), Embedder: "http://a.test/maps/sitemap.xml"}, func(url []byte, hop crawl.Hop) {
			got = append(got, string(rune(hop))+strings.TrimPrefix(string(url), "http://a.test"))
		})
		if !slices.Equal(got, strings.Fields(c.want)) {
			t.Errorf("%s gives %v, want %s", c.body, got, c.want)
		}
	}
}
