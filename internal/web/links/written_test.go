package links

import "testing"

func TestURLsThatAreWrittenOutForScriptsAndPlugInsAreFollowed(t *testing.T) {
	for _, c := range [][2]string{
		{`<select><option value="">a<option value=/b>b<option value=c.html><option value="d/"><option value="?e=1">`, "L:http://site.test/b L:c.html L:d/ L:page?e=1"},
		{`<option value=Europe/Paris><option value=text/html><option value=1.5><option value=example.com><option value=.pdf><option value=1/2>`, ""},
		{`<select onchange="top.location=this.options[this.selectedIndex].value"><option value=0><option value=a/b></select><select><option value=no/no>`, "L:a/b"},
		{`<select onChange="location.href='a/' + this.value + '.htm'"><option value=""><option value=1998>`, "L:a/1998.htm"},
		{`<a href="javascript:void(window.open('a','w','width=400,left=1'))"><a href=" JavaScript:f(%27b.html%27, 'Our mill. A.jpg')">`, "L:a L:b.html"},
		{`<tr onclick="location='a'"><p ONDBLCLICK='document.location.href="b"'><i onclick="location.replace(&quot;c&quot;)">`, "L:a L:b L:c"},
		{`<b onclick="showPhoto(f(1), './a'); popUp('b?id=1'); other('/no'); show('no')">`, "L:a L:b?id=1"},
		{`<script>function f(a) { window.open("a", "w"); window.open("no" + a); window.open(a); x.open("no"); location = "no" }</script>`, "L:a"},
		{`<body onload="MM_preloadImages('a.gif','b/c.JPG')"><img onmouseover="this.src='d.png'">`, "E:a.gif E:b/c.JPG E:d.png"},
		{`<b onclick="open('/no/' + id + '/no.html')"><b onclick="_gaq.push(['_trackPageview', '/no.pdf']); ga('send', '/no.html')">`, ""},
		{`<b onclick="if (confirm('Sure?')) location='no'"><b onclick="$.post('no.php')"><b onclick="vote('no.php')"><b onclick="form.action='no.php'">`, ""},
		{`<tr data-href="./a"><p data-link=b.php><p data-url=c.html><p data-url=/no><p data-href=#no><p data-link=true><applet archive=d.jar>`, "L:a L:b.php L:c.html E:d.jar"},
		{`<object><param name=Movie value=a><param name=quality value=high><param name=x value=b.wmv><param name=pluginspage value=http://no.test/no.html>`, "E:a E:b.wmv"},
		{`<param name=flashvars value="file=a%2Fb.flv&amp;v=1.5&image=c.jpg"><embed src=d flashvars="e=f.xml"><bgsound src=g>`, "E:a/b.flv E:c.jpg E:d E:f.xml E:g"},
	} {
		if got := find("text/html", c[0]); got != c[1] {
			t.Errorf("%s\n got %s\nwant %s", c[0], got, c[1])
		}
	}
}

func TestAButtonThatMayActOnSomethingIsLeftToTheBrowser(t *testing.T) {
	const page = `<button onclick="location.href='qux/3'"></button><INPUT type=button onclick="location='qux.php?id=3'">
		<button onclick="location='a'"></button><button onclick="location='story/3'; window.open('c/3')"></button><button onclick="location='3.html'"></button><tr onclick="location='b/3'">`
	for unrendered, want := range map[bool]string{false: "L:a L:story/3 L:c/3 L:3.html L:b/3", true: "L:qux/3 L:qux.php?id=3 L:a L:story/3 L:c/3 L:3.html L:b/3"} {
		if got, _ := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(page), Unrendered: unrendered}); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAJSONFeedIsAList(t *testing.T) {
	const feed = `{"items": [{"id": "no", "url": "a\/b", "content_text": "\"url\": \"no\""}], "next_url": "c", "version": "https:\/\/jsonfeed.org\/version\/1.1"}`
	for body, want := range map[string]string{feed: "L:a/b L:c", `{"items": [{"url": "no"}]}`: ""} {
		contentType := Sniff("application/json", func(int64) []byte { return []byte(body) })
		if got, summary := findIn(Document{URL: dir, ContentType: contentType, Body: []byte(body)}); got != want || summary.IsList != (want != "") {
			t.Errorf("%s: got %s, and a list: %t", body, got, summary.IsList)
		}
	}
	const head = `<link rel=alternate type=application/feed+json href=a><link rel=alternate type=application/json href=feed.json><link rel=alternate type=application/json href=no>`
	if got := find("text/html", head); got != "L:a L:feed.json" {
		t.Errorf("a page leads to %s", got)
	}
}

func TestASeedThatOnlyForwardsRedirects(t *testing.T) {
	const to, forwards = "http://new.test/", "R:http://new.test/ E:http://new.test/"
	for _, c := range [][2]string{
		{`<meta http-equiv=refresh content="5; url=//new.test">`, "R:" + to},
		{`<meta http-equiv=refresh content="900; url=//new.test">`, "L:" + to},
		{`<noscript><meta http-equiv=refresh content="0; url=//new.test"></noscript>`, "L:" + to},
		{`<frameset rows="100%, *"><frame src=//new.test><frame src=a><noframes><a href=b></noframes>`, forwards + " E:a L:b"},
		{`<title>A choir</title><iframe src=//new.test></iframe>`, forwards},
		{`<frameset cols="20%,*"><frame src=a><frame src=//new.test>`, "E:a E:" + to},
		{`<a href=a></a><iframe src=//new.test></iframe>`, "L:a E:" + to},
		{`<noscript><iframe src=//new.test></iframe></noscript>`, "E:" + to},
		{`<iframe src=//new.test/embed/1></iframe>`, "E:" + to + "embed/1"},
	} {
		if got, _ := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(c[0]), IsSeed: true}); got != c[1] {
			t.Errorf("%s\n got %s\nwant %s", c[0], got, c[1])
		}
		if got := find("text/html", c[0]); got[0] == 'R' {
			t.Errorf("%s redirects, though it is no seed", c[0])
		}
	}
}
