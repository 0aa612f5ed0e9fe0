package collection

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func saysMore(edition, next string, linked ...string) bool {
	lost := lossOf(wordsOf(edition), wordsOf(next))
	for _, page := range linked {
		lost.findInPage(wordsOf(page))
	}
	return !lost.isNone()
}

func TestASentenceIsFoundWhereverItStands(t *testing.T) {
	for _, frame := range []string{
		"%s", "<p>%s", "<nav><a href=/x>%s</a></nav>", "<noscript><p>%s</p></noscript>", `<img alt="%s">`, `<meta content="%s"/>`, "<!-- %s -->", "if a <b %s", "a <b %s > c",
		`{"body": "%s"}`, `{"body": ["<p>%s</p>", 1e999]}`, `<script>show('%s')</script>`, `<script>state = {text: "%s"};</script>`, `<div data-page='{"a": "%s"}'>`,
		"<item><description><![CDATA[<p>%s</p>]]></description></item>", "<entry><content>&lt;p&gt;%s</content></entry>", "<title>%s</title>", "<p>See http://a.test/ %s",
	} {
		for _, texts := range [][2]string{
			{"He has resigned", "It has rained"}, {"the dog bit the man", "the man bit the dog"}, {"市长辞职了", "昨天下雨了"},
			{`\u043e\u043d \u0443\u0448\u0451\u043b`, `\u043e\u043d \u0442\u0443\u0442`}, {"He%20left", "He%20came"},
		} {
			edition, next := fmt.Sprintf(frame, texts[0]), fmt.Sprintf(frame, texts[1])
			if !saysMore(edition, next) || saysMore(edition, next, edition) {
				t.Errorf("%s is missed, or not found again", edition)
			}
		}
	}
}

func TestTokensAndCountersAreNothingThatAnEditionSays(t *testing.T) {
	const page = `<script nonce=%[1]s>var token = "%[1]s+%[1]s";</script><style>.%[1]s a{}</style><div class="a %[1]s"><img src=/%[1]s.jpg>%[2]d comments since 2027-01-09T%[2]d:00Z`
	if saysMore(fmt.Sprintf(page, "xyz", 12), fmt.Sprintf(page, "abc", 13)) {
		t.Error("they keep it")
	}
}

func TestATableWhoseValuesChangeSaysSomethingInAnyFormat(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for _, format := range [][2]string{
		{"%s", "row%d,%s\n"}, {"%s", "http://a.test/%d/%s\n"}, {"<table>%s", "<tr><td>Road %d<td>%s"}, {`[%s 0]`, `{"id": %d, "is": "%s"},`},
		{`<script>show([%s])</script>`, `{id: %d, is: '%s'},`}, {"<rates>%s</rates>", `<rate id="%d" is="%s"/>`},
	} {
		for _, values := range [][]string{{"open", "closed", "flooded"}, {"4.1", "1.4", "4.4"}, {"✓", "✗", "★★☆"}} {
			var rows [2]string
			for i := range 800 {
				rows[i%2] += fmt.Sprintf(format[1], i/2, values[r.IntN(3)])
			}
			if !saysMore(fmt.Sprintf(format[0], rows[0]), fmt.Sprintf(format[0], rows[1])) {
				t.Errorf("%q with %v does not", format, values)
			}
		}
	}
}

func TestTeasersMakeNoRoomForATableBesideThem(t *testing.T) {
	var tables [2]string
	for i := range 400 {
		tables[i%2] += fmt.Sprint("<td>", 100_000+i)
	}
	lost := lossOf(wordsOf(tables[0]), wordsOf(tables[1]))
	for range 30 {
		lost.allowTeaser()
	}
	if lost.isNone() {
		t.Error("200 figures would be lost")
	}
}

func TestAShortTableOfRatesSaysSomething(t *testing.T) {
	const rates = "<table><tr><td>Euro<td>%s<tr><td>Pound<td>%s</table>"
	var breach error
	if !saysMore(fmt.Sprintf(rates, "1.08", "1.27"), fmt.Sprintf(rates, "1.11", "1.31")) {
		breach = errors.New("the first day's rates would be lost")
	}
	knownbug.Shows(t, "286", breach)
}

func TestAnExcerptIsFoundAcrossItsArticlesLinks(t *testing.T) {
	if saysMore("<p>The mayor has resigned", "", `The <a href="/people/mayor" title="Ann Lee">mayor</a> has resigned.`) {
		t.Fail()
	}
}

func TestAPictureBetweenPaywallsIsNoMereStep(t *testing.T) {
	wall := wordsOf("<p>Pay to see it.")
	if !lacksNotice(wall, wordsOf("<img src=a.jpg>"), wall) || lacksNotice(wall, wall, wall) {
		t.Fail()
	}
}

func TestEditionsThatGiveWayInTurnLoseNothing(t *testing.T) {
	r, chains := rand.New(rand.NewPCG(1, 2)), 0
	text := func(pieces int) (all string) {
		for range pieces {
			all += []string{"a ", "a ", "b ", "1 ", ". ", "<p>", `<i title="a b">`, `<i title=b>`}[r.IntN(8)]
		}
		return all
	}
	for range 5000 {
		if first, second, third := text(4), text(10), text(40); !saysMore(first, second) && !saysMore(second, third) {
			if chains++; saysMore(first, third) {
				t.Fatal(strings.Join([]string{first, second, third}, "\n"))
			}
		}
	}
	if chains < 100 {
		t.Errorf("only %d chains were tried", chains)
	}
}

func FuzzAnEditionThatIsRepeatedHoldsNothingOfItsOwn(f *testing.F) {
	f.Add(`<p>One two <a>three</a> four. <script>{"a": ["<a>b</a>"]}</script>`)
	f.Add(`{"a": "b c \ud800 d e"}`)
	f.Fuzz(func(t *testing.T, edition string) {
		if saysMore(edition, edition) {
			t.Fail()
		}
	})
}
