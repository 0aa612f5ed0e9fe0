package collection

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnArticleIsToldFromTeasersWhateverChangesBesideIt(t *testing.T) {
	text := func(name string, words int) (all string) {
		for i := range words {
			all += fmt.Sprint(name, "w", i, map[bool]string{true: ". ", false: " "}[i%12 == 11])
		}
		return all
	}
	const page, teaser = "<main>%s</main><a href=/>Home</a>%s", "<article><h2><a href=/x>%s</a></h2>\n<p>%s</p><i>By Ann Lee</i></article>"
	const data, item = `{"body": %q, "more": [%s 1e999]}`, `{"url": "/x", "title": %q, "excerpt": "<p>%s</p>"},`
	story, wall := text("story", 100), "<aside><a href=/pay>Subscribe to read on</a></aside>"
	for _, c := range []struct {
		name, frame, teaser string
		own                 [3]string
		want                bool
	}{
		{"a front page", page, teaser, [3]string{"<b>Live now</b>", "<b>Opinion</b>", "<b>Live now</b>"}, false},
		{"teasers that end in links", page, "<h2>%s</h2><p>%s <a href=/x>More</a></p>", [3]string{}, false},
		{"a long text that stays", page, teaser, [3]string{"", story, story}, false},
		{"code", page, teaser, [3]string{"", "<script>f(" + story + ")</script><style>" + story + "</style>", ""}, false},
		{"a front page's data", data, item, [3]string{}, false},
		{"an article", page, teaser, [3]string{"", story, ""}, true},
		{"three articles", page, teaser, [3]string{text("a", 100), story, text("b", 100)}, true},
		{"a line between paywalls", page, teaser, [3]string{wall, "He resigned.", wall}, true},
		{"an article full of links", page, teaser, [3]string{"", strings.ReplaceAll(story, ". ", " <a href=/y>there</a>.<p>"), ""}, true},
		{"footnotes", page, teaser, [3]string{"", strings.ReplaceAll(story, ". ", ".<sup><a href=#n>[1]</a></sup><p>"), ""}, true},
		{"photographs", page, teaser, [3]string{"", strings.ReplaceAll(story, ". ", ".<figure><a href=/z><img></a></figure><p>"), ""}, true},
		{"a live blog", page, teaser, [3]string{"", strings.ReplaceAll(story, ". ", ".<div><a href=#p>10:05</a><p>"), ""}, true},
		{"blocks of data", `{"body": ["%s"], "more": [%s 0]}`, item, [3]string{"", strings.ReplaceAll(story, ". ", `.", "/a.jpg", "`), ""}, true},
		{"an article in a script's state", "<script>window.state = " + data + ";</script>", item, [3]string{"", story, ""}, true},
		{"an article without spaces", page, teaser, [3]string{"", strings.Repeat("市议会昨天通过了新的预算。", 15), ""}, true},
		{"an article in data", data, item, [3]string{"", "<p>" + story, ""}, true},
		{"an article in a page's data", "<script type=application/json>" + data + "</script>", item, [3]string{"", story, ""}, true},
	} {
		var editions [3][]string
		for edition, own := range c.own {
			teasers := ""
			for i := range 50 {
				teasers += fmt.Sprintf(c.teaser, text(fmt.Sprint("h", edition, "n", i), 9), text(fmt.Sprint("t", edition, "n", i), 55))
			}
			editions[edition] = passagesOf(fmt.Sprintf(c.frame, own, teasers))
		}
		if got := holdsArticle(editions); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}

func FuzzAnEditionThatIsRepeatedHoldsNothingOfItsOwn(f *testing.F) {
	f.Add(`<p>One two <a>three</a> four. <script>{"a": ["<a>b</a>"]}</script>`, `{"a": "b c d e"}`)
	f.Fuzz(func(t *testing.T, first, second string) {
		if holdsArticle([3][]string{passagesOf(first), passagesOf(second), passagesOf(second)}) {
			t.Fail()
		}
	})
}
