package collection

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

var storyPath = regexp.MustCompile(`/story/\d+`)

// story has words and icons that its teaser's neighbours may have too.
func story(url string) string {
	return strings.ReplaceAll(`<title>Row over plan # | Gazette</title><img src=/photo/#.jpg><p>The <a href=/council title="Town hall">council</a> spoke of plan # all night.
		<p>Yes, 3 were open and 4 closed. <i class=icon-yes></i> <i class=icon-no></i> <img src=/yes.png> <img src=/no.png> ✓ or ✗`, "#", url[strings.LastIndex(url, "/")+1:])
}

func saysMore(own, next string, article func(url string) string) bool {
	read := func(body string) edition {
		links := storyPath.FindAllString(body, -1)
		for i := range links {
			links[i] = "http://a.test" + links[i]
		}
		return editionOf("http://a.test/", body, links)
	}
	return !must(differOnlyInTeasers(read(own), read(next), func(url string) (string, error) { return article(url), nil }))
}

// listOf fills a frame with a teaser for each story.
func listOf(frame, teaser string, stories ...int) string {
	var all string
	for _, n := range stories {
		all += strings.ReplaceAll(teaser, "#", fmt.Sprint(n))
	}
	return fmt.Sprintf(frame, all)
}

func TestOneChangedValueKeepsAnEditionWhereverItStands(t *testing.T) {
	for _, frame := range []string{
		"%s", "<p>%s", "<nav><a href=/x>%s</a></nav>", "<noscript><p>%s</p></noscript>", `<img alt="%s">`, `<meta content="%s"/>`, "<!-- %s -->", "if a <b %s", "a <b %s > c", "</p %s>",
		`{"body": "%s"}`, `{"%s": 1}`, `{"body": ["<p>%s</p>", 1e999]}`, `<script>show('%s')</script>`, `<script>{"text": "%s"}</script>`, `<div data-page='{"a": "%s"}'>`,
		`<script>state = {text: "%s"};</script>`,
		"<item><description><![CDATA[<p>%s</p>]]></description></item>", "<entry><content>&lt;p&gt;%s</content></entry>", "<title>%s</title>", "<p>See http://a.test/ %s",
		"<table><tr><td>Euro<td>%s</table>", `<i class="%s"></i>`, `<td class="%s">Monday</td>`, `<div style="width: %s"></div>`, `<style>p:after{content:"%s"}</style>`,
		`<svg><path d="%s"/></svg>`, `<img src="/%s.png">`, `<img srcset="/%s.png">`, `<input name=annonce_prix value="%s">`, "<winner><id>%s</id></winner>", "<updated>%s</updated>",
	} {
		for _, texts := range [][2]string{
			{"He has resigned", "It has rained"}, {"the dog bit the man", "the man bit the dog"}, {"市长辞职了", "昨天下雨了"}, {`\u043e\u043d`, `\u043e\u0442`}, {"\xef", "\xeb"},
			{"He%20left", "He%20came"}, {"1.08", "1.11"}, {"7", "8"}, {"-7", "7"}, {"+", "-"}, {"★", "★★"}, {"shut", "not shut"}, {"", "shut"},
		} {
			own, next := fmt.Sprintf(frame, texts[0]), fmt.Sprintf(frame, texts[1])
			if !saysMore(own, next, story) || saysMore(own, own, story) {
				t.Errorf("%s is missed, or not found again", own)
			}
			const teaser = "<a href=/story/#>Row over plan #</a>"
			if texts[0] != "" && !saysMore(listOf("%s", teaser, 2, 1)+own, listOf("%s", teaser, 3, 2)+next, story) {
				t.Errorf("%s is missed beside a teaser", own)
			}
		}
	}
}

func TestAnEditionThatOnlyHasOtherTeasersSaysNothing(t *testing.T) {
	for _, format := range [][2]string{
		{`<script nonce=@></script><input name=csrf_token value=@><ul>%s</ul><p>Since 1890`, "\n<li class=teaser><a href=/story/#><img src=/small/#.jpg></a><h2><a href=/story/#>Row Over Plan #</a></h2>" +
			"<img width=9 src=/photo/#.jpg><p>The council spoke of plan # [&hellip;] <a class=more href=/story/#>Read on</a></li>"},
		{"<rss><channel><lastBuildDate>@</lastBuildDate>%s</channel></rss>", `<item><title>Row over plan #</title><link>http://a.test/story/#</link><guid isPermaLink="false">x#</guid>` +
			"<pubDate># Jan 2027</pubDate><description><![CDATA[<p>spoke of plan #</p>]]></description></item>"},
		{"<feed><updated>@</updated>%s</feed>", `<entry><id>x#</id><link rel="alternate" href="/story/#"/><summary type="html">&lt;p&gt;spoke of plan #</summary></entry>`},
		{"<urlset>%s</urlset>", "<url><loc>http://a.test/story/#</loc><lastmod>@</lastmod></url>"},
		{`{"items": [%s {}]}`, `{"url": "/story/#", "title": "Row over plan #"},`},
		{"%s", "http://a.test/story/#\n"},
	} {
		own := strings.ReplaceAll(listOf(format[0], format[1], 3, 2, 1), "@", "early")
		for _, stories := range [][]int{{4, 3, 2}, {6, 5, 4}, {4, 3, 2, 1}, {3, 4, 1}, {2, 1, 4}, {3}} {
			next := strings.ReplaceAll(listOf(format[0], format[1], stories...), "@", "late")
			if saysMore(own, next, story) {
				t.Errorf("%s stays before %v", own, stories)
			}
			if len(stories) < 4 && !saysMore(own, next, func(string) string { return "" }) {
				t.Errorf("%s goes before %v, although no article is saved", own, stories)
			}
		}
	}
}

func TestAPagesOwnClockSaysNothingButAnyOtherTimeDoes(t *testing.T) {
	for frame, says := range map[string]bool{
		"<p>Last updated: Sat, 9 January 2027 at %s GMT</p>": false, "<!-- Generated 2027-01-09T%s:07Z -->": false,
		"<p>High tide at %s": true, "<p>Closed as of %s": true, "<p>Updated at 9:00, the score is %s": true,
	} {
		if saysMore(fmt.Sprintf(frame, "10:05"), fmt.Sprintf(frame, "10:20"), story) != says {
			t.Errorf("%s says something: %v", frame, !says)
		}
	}
	if !saysMore("<p>As of 10:05: 1.08", "<p>As of 10:20: 1.11", story) {
		t.Error("a figure after the time is missed")
	}
}

func TestATableInsideALinkSaysSomething(t *testing.T) {
	for _, end := range []string{"", "</a>"} {
		const card = "<a href=/story/%d>Plan %[1]d<table><tr><td>A1<td>%s<tr><td>A2<td>%s</table>%s"
		if !saysMore(fmt.Sprintf(card, 1, "dry", "wet", end), fmt.Sprintf(card, 2, "wet", "dry", end), story) {
			t.Errorf("it does not before %q", end)
		}
	}
}

func TestARankingSaysSomething(t *testing.T) {
	const row = "<li><a href=/story/#>Plan #</a>"
	if !saysMore(listOf("<ol>%s", row, 1, 2, 3), listOf("<ol>%s", row, 2, 1, 3), story) {
		t.Fail()
	}
}

func TestOnlyItsOwnArticleVouchesForATeaser(t *testing.T) {
	if !saysMore("<a href=/story/1></a>Plan 3<a href=/story/2></a><a href=/story/3></a>", "<a href=/story/4></a>", story) {
		t.Fail()
	}
}

func TestValuesInRowsWithLinksSaySomethingAlthoughTheLinkedPagesHaveTheirWords(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for _, values := range [][2]string{
		{"<td>open", "<td>closed"}, {"<td>3", "<td>4"}, {"<td>✓", "<td>✗"}, {"<td>+", "<td>-"}, {"<td class=yes>", "<td class=no>"},
		{"<td><i class=icon-yes></i>", "<td><i class=icon-no></i>"}, {"<td><img src=/yes.png>", "<td><img src=/no.png>"},
		{"<td><a href=/story/#><img src=/yes.png></a>", "<td><a href=/story/#><img src=/no.png></a>"},
	} {
		var tables [2]string
		for i := range 40 {
			tables[i%2] += listOf("%s", "<tr><td><a href=/story/#>Plan #</a>"+values[r.IntN(2)], i)
		}
		if !saysMore(tables[0], tables[1], story) {
			t.Errorf("%v do not", values)
		}
	}
}

func TestATableWhoseValuesChangeSaysSomethingInAnyFormatAndBesideTeasers(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	var teasers [2]string
	for i := range 60 {
		teasers[i%2] += listOf("%s", "<a href=/story/#>Row over plan #</a>", i)
	}
	for _, format := range [][2]string{
		{"%s", "row%d,%s\n"}, {"%s", "http://a.test/%d/%s\n"}, {"<table>%s", "<tr><td>Road %d<td>%s"}, {`[%s 0]`, `{"id": %d, "is": "%s"},`},
		{`<script>show([%s])</script>`, `{id: %d, is: '%s'},`}, {"<rates>%s</rates>", `<rate id="%d" is="%s"/>`},
	} {
		for _, values := range [][]string{{"open", "closed", "flooded"}, {"4.1", "1.4", "4.4"}, {"✓", "✗", "★★☆"}} {
			var rows [2]string
			for i := range 800 {
				rows[i%2] += fmt.Sprintf(format[1], i/2, values[r.IntN(3)])
			}
			own, next := fmt.Sprintf(format[0], rows[0]), fmt.Sprintf(format[0], rows[1])
			if !saysMore(own, next, story) || !saysMore(teasers[0]+own, teasers[1]+next, story) || !saysMore(own+teasers[0], next+teasers[1], story) {
				t.Errorf("%q with %v does not", format, values)
			}
		}
	}
}

func TestAPictureAndAPaywallDoNotGiveWayToEachOther(t *testing.T) {
	const wall, picture = "<p>Pay to see it.", "<img src=a.jpg>"
	if !saysMore(picture, wall, story) || !saysMore(wall, picture, story) || saysMore(wall, wall, story) {
		t.Fail()
	}
}

func TestEditionsThatGiveWayInTurnLoseNoWords(t *testing.T) {
	r, chains := rand.New(rand.NewPCG(1, 2)), 0
	const scoop = "He has resigned" // No article says so.
	parts := []string{"<p>" + scoop + "</p>", "<a href=/story/#>" + scoop + "</a>", "<a href=/story/#>Row over plan #</a>"}
	text := func() (all string) {
		for range 1 + r.IntN(3) {
			all += listOf("%s", parts[r.IntN(len(parts))], r.IntN(9))
		}
		return all
	}
	for range 5000 {
		if first, second, third := text(), text(), text(); strings.Contains(first, scoop) && !saysMore(first, second, story) && !saysMore(second, third, story) {
			if chains++; !strings.Contains(third, scoop) {
				t.Fatal(strings.Join([]string{first, second, third}, "\n"))
			}
		}
	}
	if chains < 100 {
		t.Errorf("only %d chains were tried", chains)
	}
}

func FuzzAnEditionThatIsRepeatedHoldsNothingOfItsOwn(f *testing.F) {
	f.Add(`<p>One two <a href=/story/1>three</a> four. <script>{"a": ["<a>b</a>"]}</script>`)
	f.Add(`{"a": "b c \ud800 d e"}`)
	f.Fuzz(func(t *testing.T, edition string) {
		if saysMore(edition, edition, story) {
			t.Fail()
		}
	})
}
