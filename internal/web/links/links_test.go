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
	found, _ := findIn(Document{URL: dir + "page", ContentType: contentType, Body: []byte(body)})
	return found
}

func findIn(doc Document) (string, Summary) {
	var found []string
	summary := new(Finder).Find(doc, func(url []byte, hop crawl.Hop) {
		found = append(found, fmt.Sprintf("%c:%s", hop, strings.TrimPrefix(string(url), dir)))
	})
	return strings.Join(found, " "), summary
}

func TestLinksBeyondWhatIsKeptAreFoundOnceUnderALateBase(t *testing.T) {
	for _, n := range []int{maxRefs - 1, maxRefs, maxRefs + 1} {
		got := find("text/html", strings.Repeat("<a href=a>", n)+"<base href=b/>")
		if want := strings.Repeat(" L:b/a", n)[1:]; got != want {
			t.Errorf("of %d links, found %d: %.40s", n, strings.Count(got, "L:"), got)
		}
	}
}

func TestLinksWhoseMethodChangesTheSiteAreNotFollowed(t *testing.T) {
	const page = `<a href=no data-turbo-method=post><a DATA-METHOD="Delete" data-x=y href=no><area data-method=put href=no>
		<a href=no data-method=patch><a href=a data-turbo-method=GET><a href=b data-method><a href=c data-method=zoom><a href=d>`
	if got, want := find("text/html", page), "L:a L:b L:c L:d"; got != want {
		t.Errorf("found %q, want %q", got, want)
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
		{`<link rel=preload href=a imagesrcset="b 2x"><link rel=modulepreload href=c><link rel=manifest href=d><link rel=prefetch href=e.js?1>`, "E:a E:b E:c E:d E:e.js?1"},
		{`<link rel=prefetch href=a><link rel=prefetch href=b.html?c.js><link rel=prefetch href=v1.js/d>`, "L:a L:b.html?c.js L:v1.js/d"},
		{`<link rel=next href=a><link rel=alternate type=application/rss+xml href=b><link rel=alternate hreflang=de href=c><link rel=alternate href=no>`, "L:a L:b L:c"},
		{`<link rel=alternate type="application/rss+xml; charset=UTF-8" href=a><link rel=alternate type="text/html;a=text/xml" href=no>`, "L:a"},
		{`<link rel=previous href=a><link rel=alternate type=text/xml href=b><link rel=alternate type=text/xml+oembed href=no>`, "L:a L:b"},
		{`<link rel=alternate type=application/rdf+xml href=rss><link rel=alternate type=application/rdf+xml href=no><link rel=alternate type=application/pdf href=b>`, "L:rss L:b"},
		{`<img src=data:, data-src=a.png data-lazy=true data-srcset="b.png 2x"><iframe data-lazy-src=c/d></iframe>`, "E:a.png E:b.png E:c/d"},
		{`<p data-bg=a.png><p data-background-image="url(b)"><p data-bg=dark data-src=no.png><img data-src="{{a.b}}" data-original=1.5>`, "E:a.png E:b"},
		{`<div data-src=a/b.JPG?w=1><img data-full-size=./c.webp><p data-name=no.png data-page=/no.html data-style="x: /no.png">`, "E:a/b.JPG?w=1 E:c.webp"},
		{`<meta property=og:image content=a.png><meta property=og:video:url content=b.mp4><meta name=twitter:image content=c.png>`, "E:a.png E:b.mp4 E:c.png"},
		{`<meta property=og:image:type content=image/png><meta property=og:url content=/no><meta property=og:image content=none>`, ""},
		{`<script type=module>import "./a"</script><script>import("./b")</script><script type=text/plain>import "./no"</script>`, "E:a E:b"},
		{`<script type=importmap>{"imports": {"./no": "./a", "lib/": "./lib/", "b": "no"}}</script>`, "E:a"},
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

func TestEveryDataAttributeWithThePathOfAnImageIsAnEmbed(t *testing.T) {
	for body, want := range map[string]string{
		`<div data-original=./a.jpg></div><span data-lazy-src=./b.jpg></span><p data-poster=./c.jpg>`: "E:a.jpg E:b.jpg E:c.jpg",
		`<a href=a data-src=./b.jpg><td data-src=./c.jpg><input data-src=./d.jpg>`:                    "L:a E:b.jpg E:c.jpg E:d.jpg",
		`<img data-thumb=./a.jpg data-large=./b.jpg data-zoom=./c.jpg>`:                               "E:a.jpg E:b.jpg E:c.jpg",
		`<img data-lazy=true data-original=a.jpg><img data-original=b.jpg data-lazy=true>`:            "E:a.jpg E:b.jpg",
		`<video data-poster=./a.jpg data-lazy-src=./b.jpg><p data-bg=dark data-background=./c.jpg>`:   "E:a.jpg E:b.jpg E:c.jpg",
		// Nothing pushes out an attribute that is followed for its name.
		`<img data-original="b&#x2f;12" data-lazy=true>`:                              "E:b/12",
		"<p" + strings.Repeat(" data-a=./a.jpg", 8) + " data-src=./b.jpg>":            strings.Repeat("E:a.jpg ", 8) + "E:b.jpg",
		`<img data-original=a data-lazy-src=b.jpg data-lazy=c.jpg data-poster=d.jpg>`: "E:b.jpg E:c.jpg E:d.jpg",
		`<img data-srcset="a.jpg 1x" data-lazy-srcset="b.jpg 1x, c.jpg 2x">`:          "E:a.jpg E:b.jpg E:c.jpg",
		`<p data-bg=dark data-background=a.jpg data-background-image="url(b)">`:       "E:a.jpg E:b",
		// The tag is read to its end, and no further.
		`<p data-a=">"/data-b = './a.jpg'id=b data-c=./b.jpg />data-d=./no.jpg <p data-e=./no.jpg `: "E:a.jpg E:b.jpg",
		`<p data-a='./a.jpg'/data-b='./b.jpg'/data-c=./c.jpg /=">" data-d=./no.jpg>`:                "E:a.jpg E:b.jpg E:c.jpg",
		`<img data-srcset=auto data-lazy-srcset="{{a.jpg}} 1x">`:                                    "",
		// These only begin like the path of an image.
		`<div data-srcset="./a.jpg?w=4 4w, ./a.jpg?w=8 8w" data-original="url(./a.jpg?v=1)">`: "E:a.jpg?w=4 E:a.jpg?w=8",
		`<img data-srcset="./a.jpg?w=4 4w" data-lazy-srcset="./b.jpg?w=4 4w">`:                "E:a.jpg?w=4 E:b.jpg?w=4",
		// Each is reported once.
		`<img data-src=./a.jpg data-original=./b.jpg data-srcset=./c.jpg data-bg=./d.jpg>`: "E:a.jpg E:b.jpg E:c.jpg E:d.jpg",
		"<p" + strings.Repeat(" data-a=./a.jpg", 100) + ">":                                strings.Repeat(" E:a.jpg", 100)[1:],
		`<div data-original=no.jpg data-lazy=/no.html title=./no.jpg></p data-a=./no.jpg>`: "",
	} {
		if got := find("text/html", body); got != want {
			t.Errorf("%.100s\n got %s\nwant %s", body, got, want)
		}
	}
}

func TestASetOfImagesIsToldFromOneByItsValue(t *testing.T) {
	for body, want := range map[string]string{
		"<p data-big-srcset='./a.jpg\n' data-srcset='./b.jpg?v=1 '>":           "E:a.jpg E:b.jpg?v=1",
		`<p data-a="./a.jpg?text=2 x" data-b="./b.jpg?text=a 4x4">`:            "E:a.jpg?text=2%20x E:b.jpg?text=a%204x4",
		"<p data-a='400w,300h/a.jpg' data-b='./b\u00a02x,1.jpg'>":              "E:400w,300h/a.jpg E:b%C2%A02x,1.jpg",
		`<p data-bgset="./a.jpg?v=1 180w 120h, ./b.jpg?v=1 360w 240h">`:        "E:a.jpg?v=1 E:b.jpg?v=1",
		"<p data-a='./a.jpg?v=1, ./b.jpg?v=1 1.5x' data-b='./a.jpg\n2x'>":      "E:a.jpg?v=1 E:b.jpg?v=1 E:a.jpg",
		`<a data-src="./a.jpg?v=1 1x,./b.jpg" data-srcset="./a.jpg?v, b.jpg">`: "E:a.jpg?v=1 E:b.jpg E:a.jpg?v E:b.jpg",
	} {
		if got := find("text/html", body); got != want {
			t.Errorf("%s\n got %s\nwant %s", body, got, want)
		}
	}
}

func TestALazyBackgroundThatIsCSSIsNoURL(t *testing.T) {
	for body, want := range map[string]string{
		`<p data-bg=./a.jpg data-background="rgba(0,0,0,.5)">`:                                "E:a.jpg",
		`<p data-bg="RGB(0 0 0 / 50%)" data-background="hsla(0,0%,0%,.5)">`:                   "",
		`<p data-bg="linear-gradient(rgba(0,0,0,.5), red), url(a.jpg)">`:                      "E:a.jpg",
		`<p data-bg="a(1).jpg" data-background="rgb.jpg" data-background-image="rgb(1).jpg">`: "E:a(1).jpg E:rgb.jpg E:rgb(1).jpg",
	} {
		if got := find("text/html", body); got != want {
			t.Errorf("%s\n got %s\nwant %s", body, got, want)
		}
	}
}

func TestTheTitleIsTheOneThatABrowserShows(t *testing.T) {
	for body, want := range map[string]string{
		"<!-- <title>no</title> --><TITLE lang=en>\n Fish &amp;\t<b>chips </title><title>no</title>": "Fish & <b>chips",
		"<svg><title>an icon</title></svg>":                        "",
		"<title>caf\xe9</title><meta charset=latin1>":              "café",
		"<meta charset=utf-8><title>x" + strings.Repeat("é", 9999): "x" + strings.Repeat("é", 255),
	} {
		if got := new(Finder).Find(Document{URL: "http://a.test/", ContentType: "text/html", Body: []byte(body)}, nil).Title; got != want {
			t.Errorf("%.80q has the title %q, want %q", body, got, want)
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

func scriptExamples() [][2]string {
	return [][2]string{
		{`import"./a";import b,{c as d}from'./b';import*as e from"/dir/c" with {type:"json"};export*from"../dir/d";import "react"`, "E:a E:b E:c E:d"},
		{"import('./a');import(/* c */ `./b`, {});import('./no'+x);import(`./${no}`);x.import('./no');import(name)", "E:a E:b"},
		{`new URL("a.wasm",import.meta.url);new URL(".",import.meta.url);new URL("no",base);new Other("no",import.meta.url)`, "E:a.wasm"},
		{"// import './no'\n/* import './no' */ \"import './no'\"; `import './no' ${import('./a')}`; fetch('./no.json')", "E:a"},
		{`x=/'import "./.test(y);z=a.in/2+b/2+c[0]/2+d++/2;if(y){}/"/.test(z);import "./a"`, "E:a"},
		{"export const a = from\n'./no'; import '.\\/a'; import './\\x62\\u00e9\\u{63}'; import './\\\\no'", "E:a E:b%C3%A9c"},
		{`import "./a"; import "./cut`, "E:a"},
		{`module.exports=function(){window.open ("a")}`, "L:a"},
		{"x.open('no');exports.f=()=>window\n\t.open('a')", "L:a"},
		{`export default()=>window?.open("a")`, "L:a"},
	}
}

func TestScripts(t *testing.T) {
	for _, e := range scriptExamples() {
		if got := find("text/javascript", e[0]); got != e[1] {
			t.Errorf("%s\n got %s\nwant %s", e[0], got, e[1])
		}
	}
}

func TestManifestsFeedsSitemapsAndPlaylists(t *testing.T) {
	const manifest = `{"start_url": "no", "icons": [{"src": "i\/a.png", "type": "image/png"}], "name": "src"}`
	const playlist = "#EXTM3U\r\n#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\r\n#EXTINF:4,no\r\na.ts\r\n\r\n# no\n#EXT-X-ENDLIST\nb.m3u8"
	for _, c := range []struct{ name, contentType, body, want string }{
		{"m", "application/manifest+json", manifest, "E:i/a.png"},
		{"manifest.json?v=1", "application/json", manifest, "E:i/a.png"},
		{"manifest.4f3a.json", "application/json", manifest, "E:i/a.png"},
		{"data.json", "application/json", manifest, ""},
		{"p", "application/vnd.apple.mpegurl", playlist, "E:key E:a.ts E:b.m3u8"},
		{"p.m3u8", "application/octet-stream", playlist, "E:key E:a.ts E:b.m3u8"},
		{"radio", "audio/mpegurl", "#EXTM3U\n#EXTINF:-1,\nstream", ""},
		{"s", "text/xml", `<?xml version="1.0"?><urlset><url><loc>
			a?b&amp;c </loc><image:loc>i</image:loc></url><!-- <loc>no</loc> --><loc> <![CDATA[d?e&amp;]]></loc><loc/><loc></loc><loc>cut`, "L:a?b&c L:i L:d?e&amp;"},
		{"sitemap1.gz", "application/gzip", `<sitemapindex><sitemap><loc>a.xml</loc></sitemap></sitemapindex>`, "L:a.xml"},
		{"sitemap.txt", "text/plain", dir + "a\r\nno\n" + dir + "b", "L:a L:b"},
		{"urls.txt", "text/plain", dir + "a", "L:a"},
		{"sitemap", "text/plain", dir + "a", "L:a"},
		{"notes.txt", "text/plain", "See\n" + dir + "no", ""},
		{"s.php", "text/html", `<?xml version="1.0"?><urlset><url><loc>a</loc></url></urlset>`, "L:a"},
		{"f", "application/rss+xml", `<rss><item><link>a</link><description><![CDATA[<link>no</link>]]></description><enclosure url="b"/></item></rss>`, "L:a L:b"},
		{"f", "application/atom+xml", `<feed><link rel="hub" href="no"/><link rel="next" href="a"/><entry><link href="b"/></entry></feed>`, "L:a L:b"},
		{"data.xml", "application/xml", `<places><loc>no</loc><rss><link>no</link></rss></places>`, ""},
	} {
		if got, _ := findIn(Document{URL: dir + c.name, ContentType: c.contentType, Body: []byte(c.body)}); got != c.want {
			t.Errorf("%s: %s\n got %s\nwant %s", c.name, c.body, got, c.want)
		}
	}
}

func TestHeadersAreSearchedWhateverTheBodyIs(t *testing.T) {
	for _, contentType := range []string{"text/html", "image/png"} {
		got, _ := findIn(Document{URL: dir, ContentType: contentType, Body: []byte("<base href=/no/>"), Refresh: "5; url=a", Link: []string{
			`<b,c>; title="rel=next"; crossorigin; REL="x preload", <no>; rel=preconnect, <d>;rel=next`, `<e>; rel=alternate; type=application/atom+xml`,
		}})
		if want := "L:a E:b,c L:d L:e"; got != want {
			t.Errorf("%s: got %s, want %s", contentType, got, want)
		}
	}
}

func TestNofollowWithholdsLinksButNotEmbeds(t *testing.T) {
	for _, c := range []struct {
		meta, header string
		stops        bool
	}{
		{`<meta name=ROBOTS content="noindex,NoFollow">`, "", true}, {`<meta name=fairshare content=none>`, "", true},
		{`<meta name=googlebot content=nofollow>`, "", false}, {`<meta name=robots content="follow, max-image-preview:none">`, "", false},
		{"", "noarchive, nofollow", true}, {"", "FairShare: nofollow", true}, {"", "googlebot: noindex, nofollow", false},
		{"", "unavailable_after: Friday, 25-Jun-10 15:00:00 PST, nofollow", true},
	} {
		doc := Document{URL: dir, ContentType: "text/html", Body: []byte("<a href=a><img src=b>" + c.meta), RobotsTag: []string{c.header}, Refresh: "0;c"}
		for _, doc.ObeyNofollow = range []bool{false, true} {
			want, withheld := "L:a E:b L:c", int64(0)
			if c.stops && doc.ObeyNofollow {
				want, withheld = "E:b", 2
			}
			if got, summary := findIn(doc); got != want || summary.Withheld != withheld {
				t.Errorf("%+v, obeyed %t: found %s, and withheld %d", c, doc.ObeyNofollow, got, summary.Withheld)
			}
		}
	}
}

func TestAPageWithScriptsHasTheNamesThatSelectorsWouldFind(t *testing.T) {
	const body = `<p CLASS="a post-1  a" id=Gallery title=no data-class=no>no</p><!-- <p class=no> --><i class='post-22'/>`
	var want NameSet
	want.Add([]byte(".a > .post-3, #Gallery p i script"))
	want.Names = want.Names.WithPair(hashWord([]byte("post-")), hashWord(nil)).WithPair(hashWord([]byte("data-class")), hashWord([]byte("no")))
	_, scripted := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(body + "<script>go()</script>")})
	_, plain := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(body)})
	if len(want.Names) != (6+3+3)*2 || string(scripted.Names) != string(want.Names) || plain.Names != nil {
		t.Errorf("names %x, want %x; without a script %x", scripted.Names, want.Names, plain.Names)
	}
}

func TestAScriptCountsUnderEachTypeThatBrowsersRun(t *testing.T) {
	for kind, runs := range map[string]bool{"application/x-javascript": true, "text/ecmascript": true, "text/JavaScript1.2": true, "text/jscript": true, "text/template": false} {
		_, summary := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte("<script type=" + kind + " src=menu.js></script>")})
		if (summary.Scripts != 0) != runs {
			t.Errorf("%s: got %d", kind, summary.Scripts)
		}
	}
}

func TestPagesHaveTheSameScriptsIfOnlyNumbersAndStringsDiffer(t *testing.T) {
	scripts := func(body string) uint64 {
		_, summary := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(body)})
		return summary.Scripts
	}
	const page = `<script src="app.js?v=a"></script><script>show(1, 'a\'s', ["b"])</script>`
	for body, same := range map[string]bool{
		`<script src="app.js?v=b"></script><p>Other words<script>show(23, 'its', ["c"])</script>`: true,
		page + `<script type=application/json>{"more": true}</script>`:                            true,
		strings.Replace(page, `["b"]`, `["b", "c"]`, 1):                                           false,
		strings.Replace(page, "app", "map", 1):                                                    false,
		page + "<button>":                                                                         false,
		page + "<x-chart></x-chart>":                                                              false,
		page + "<a hx-get=more>":                                                                  false,
		page + "<div data-object=1>":                                                              false,
		page + "<iframe src=chart.html></iframe>":                                                 false,
	} {
		if got := scripts(body) == scripts(page); got != same {
			t.Errorf("%s: the same: %t", body, got)
		}
	}
	if scripts(page+"<p data-a=1>") != scripts(page+"<p data-a=2><p data-a=3>") {
		t.Error("it matters how often a data attribute is used, or with which value")
	}
	if scripts("<p data-a=1>None") != 0 || scripts("<iframe src=chart.html>") == 0 || scripts("<b onclick=go()>") == 0 {
		t.Error("only a page without scripts and frames has nothing to run")
	}
}

func TestAPageNeedsABrowserIfItIsBlankUntilItsScriptsRun(t *testing.T) {
	const script, words = "<script src=app.js></script>", "Enough words to show that a page has something to say without any of its scripts."
	for body, want := range map[string]bool{
		"<title>" + words + "</title><div id=app>Loading...</div>" + script:                        true,
		"<noscript>" + words + "<img src=pixel></noscript><script>start('" + words + "')</script>": true,
		"<noscript>no</noscript><p>" + words + script:                                              false,
		"<a href=next>next</a>" + script:                                                           false,
		"<h1>Map</h1><a href=/>home</a><div id=map></div>" + script:                                true,
		"<a href=/>home</a><div class=rule></div>" + script:                                        false,
		"<div id=comments></div><p>" + words + script:                                              false,
		"<img src=photo>" + script:                                                                 true,
		"<script type=application/ld+json>{}</script>":                                             false,
		"<p>": false,
	} {
		if _, summary := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(body)}); summary.NeedsBrowser != want {
			t.Errorf("%s: got %t", body, summary.NeedsBrowser)
		}
	}
}

func TestALongScriptWithoutLinksStillLetsItsCallerStopIt(t *testing.T) {
	body := strings.Repeat("a;", stepsPerPause) + `import "./a"`
	if got, _ := findIn(Document{URL: dir, ContentType: "text/javascript", Body: []byte(body), Proceed: func() bool { return false }}); got != "" {
		t.Errorf("found %s", got)
	}
}

func TestAPageOfBrokenLinksStillLetsItsCallerStopIt(t *testing.T) {
	body := strings.Repeat("<a href=//%>", stepsPerPause) + "<a href=a>"
	if got, _ := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(body), Proceed: func() bool { return false }}); got != "" {
		t.Errorf("found %s", got)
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
		{"<script>import", "@"}, {"<script>import", "`${"}, {"<script>import", "=/["}, {"", "<script>import'</script>"},
		{"<img data-lazy=/" + strings.Repeat("a", 8<<20), " data-lazy"}, {"<p", " data-a=/a.png"}, {"", "<p data-bg "},
		{"<rss>", "<link>"}, {"<rss>", "<loc><![CDATA["}, {"#EXTM3U\n", "#EXT-X-\n"},
	} {
		body := []byte(c[0] + strings.Repeat(c[1], 1<<20/len(c[1])) + "'>")
		for _, contentType := range []string{"text/html", "text/xml", "application/manifest+json", "audio/mpegurl"} {
			new(Finder).Find(Document{URL: dir, ContentType: contentType, Body: body, Link: []string{string(body)}}, func([]byte, crawl.Hop) {})
		}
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
	for _, e := range scriptExamples() {
		f.Add("text/javascript", e[0])
	}
	f.Add("text/xml", `<rss><link>a</link><loc><![CDATA[b]]></loc><link href="c"/>`)
	f.Fuzz(func(t *testing.T, contentType, body string) {
		new(Finder).Find(Document{URL: dir, ContentType: contentType, Body: []byte(body)}, func(url []byte, _ crawl.Hop) {
			if !strings.HasPrefix(string(url), "http") || strings.ContainsFunc(string(url), func(c rune) bool { return c <= ' ' || c > '~' }) {
				t.Errorf("found %q", url)
			}
		})
	})
}
