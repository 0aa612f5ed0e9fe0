package seedfile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// readAsListOnceRefused is for a text that reads both ways. It follows the advice of the refusal.
func readAsListOnceRefused(text string) (seeds, notes []string, err error) {
	if _, _, err := read(strings.NewReader(text)); !strings.Contains(fmt.Sprint(err), "name the format") {
		return nil, nil, fmt.Errorf("without a format, the error is %v", err)
	}
	return read(List.Mark(strings.NewReader(text)))
}

func TestATextThatReadsBothWaysIsReadAsItsUserSays(t *testing.T) {
	for text, asTable := range map[string]string{
		"http://a.org/?p=1|x|x\nhttp://b.org/?p=1|x|x":      "http://a.org/?p=1 http://b.org/?p=1",
		"http://a.org/page,report.pdf\nhttp://a.org/news,7": "http://a.org/page http://a.org/news",
		"http://a.org/news,weekly":                          "http://a.org/news",
	} {
		if seeds, _, err := readAsListOnceRefused(text); strings.ReplaceAll(strings.Join(seeds, "\n"), "%7C", "|") != text {
			t.Errorf("as a list, %q gives %q, %v", text, seeds, err)
		}
		if seeds, _, err := read(Table.Mark(strings.NewReader(text))); strings.Join(seeds, " ") != asTable {
			t.Errorf("as a table, %q gives %q, %v", text, seeds, err)
		}
	}
}

func TestURLsWithSeparatorsOfTheirOwnNeedNoFormat(t *testing.T) {
	var texts []string
	for _, url := range []string{
		"http://a.org/a/0,1518,%d,00.html", "http://a.org/story/0,,%d,00.html#/top", "http://a.org/7,75398,%d,the-title.html?from=feed", "http://a.org/title,%d.html",
		"http://a.org/news-title,nId,%d", "http://a.org/%d/Paris,_Texas", "http://a.org/x.jsp;jsessionid=%d", "http://a.org/w_300,h_%d/a.jpg",
	} {
		texts = append(texts, fmt.Sprintf(url, 1), lines(50, func(i int) string { return fmt.Sprintf(url, i) }))
	}
	for text, cut := range map[string]string{"http://a.org/0,1518,74,00.html\nhttp://a.org/1,1518,75,00.html": "http://a.org/0 http://a.org/1", "http://a.org/x.jsp;jsessionid=1": "http://a.org/x.jsp"} {
		if seeds, _, err := read(Table.Mark(strings.NewReader(text))); strings.Join(seeds, " ") != cut { // as the note advises
			t.Errorf("as a table, %q gives %q, %v", text, seeds, err)
		}
	}
	for _, text := range append(texts, "http://a.org/?ids=1,2,3", "http://a.org/?tags=mill,river", "a.org/title,79cfc278", "http://a.org/maps/@51.5,-0.1,12z", "http://a.org/css?family=A|B") {
		seeds, notes, err := read(strings.NewReader(text))
		if got := strings.ReplaceAll(strings.Join(seeds, "\n"), "%7C", "|"); got != trim(text) || !strings.Contains(fmt.Sprint(notes), "part of its URL") {
			t.Errorf("%.60q gives %.60q, with the notes %q, %v", text, got, notes, err)
		}
	}
}

func TestAURLOutsideTheSeedsColumnIsNamedByItsLine(t *testing.T) {
	const table = "Name,Seed,Note\nA,http://a.org/,\"was\nhttp://old.org/\"\nB,,http://b.org/\nC,http://c.org/,\"see\nthis,http://d.org/\"\n"
	if _, _, err := read(strings.NewReader(table)); !strings.Contains(fmt.Sprint(err), "line 5: a double quote") {
		t.Errorf("the error is %v", err)
	}
	_, notes, err := read(Table.Mark(strings.NewReader(table)))
	if all := strings.Join(notes, "; "); !strings.Contains(all, "that column (line 4)") || !strings.Contains(all, "another column (lines 3, 6)") {
		t.Errorf("the notes are %q, %v", notes, err)
	}
}

func TestEachURLOfAnUntidyTableGivesASeedANoteOrAnError(t *testing.T) {
	accepted, pasted := 0, 0
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 1))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		separator, cells := pick(",", ";", "|", "\t"), make([]string, 2+random.IntN(3))
		column := random.IntN(len(cells))
		var text string
		if random.IntN(2) == 0 {
			header := slices.Repeat([]string{"Note"}, len(cells))
			header[column] = "URL"
			text = strings.Join(header, separator) + "\n"
		}
		var want []string
		for row := range 1 + random.IntN(6) {
			for i := range cells {
				if cells[i] = pick("x", "7", "", "Town hall", `"Town hall"`, `"a`+separator+` b"`, `"say ""hi"""`); random.IntN(6) == 0 {
					cells[i] = pick(`"Best" news`, `7" singles`, `"open`, `shut"`, `"x" `, ` "x"`, `"a "b" `+separator+` c" `, `"a "b"`+separator+` c"`, "\"two\nlines\"")
				}
			}
			want = append(want, fmt.Sprintf("http://s%d.org/%s", row, pick("", "news", "?p=1", "a.html")))
			cells[column] = fmt.Sprintf(pick("%s", "%s", "%s", `"%s"`, `"%s"`, `"%s" `), want[row])
			text += strings.Join(cells, separator) + "\n"
		}
		seeds, notes, err := read(strings.NewReader(text))
		if _, named := errors.AsType[*LineError](err); named {
			continue
		}
		if strings.Count(text, "\n") == 1 && strings.Contains(fmt.Sprint(notes), "part of its URL") { // One line alone is also a URL that was pasted.
			want, pasted = strings.Fields(text), pasted+1
		}
		want = slices.DeleteFunc(want, func(url string) bool {
			line := 1 + strings.Count(text[:strings.Index(text, url)], "\n")
			return !slices.Contains(seeds, url) && regexp.MustCompile(fmt.Sprintf(`\(lines? (\d+, )*%d\b`, line)).MatchString(strings.Join(notes, "\n"))
		})
		if accepted++; !slices.Equal(seeds, want) {
			t.Errorf("seed %d: %q gives %q, with the notes %q", seed, text, seeds, notes)
		}
	}
	if accepted < 5000 || pasted > 25 {
		t.Errorf("%d tables were accepted, and %d of them were taken for one URL", accepted, pasted)
	}
}
