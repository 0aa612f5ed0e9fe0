package seedfile

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

func read(text io.Reader) (seeds, notes []string, err error) {
	r := NewReader(text)
	for seed, err := range r.Seeds() {
		if err != nil {
			return nil, nil, err
		}
		seeds = append(seeds, seed)
	}
	return seeds, r.Notes(), nil
}

const both = "http://a.org/ http://b.org/news"

var readable = map[string]string{
	Line("http://a.org/x/,Y"): "http://a.org/x/,Y",
	"\ufeff# autumn\r\n http://a.org/ \r\n\r\nHTTP://B.ORG/news\u00a0":                              both,
	"```csv\nurl,note\nhttp://a.org/,x\nhttp://b.org/news,y\n```\n":                                 both,
	"http://a.org/\rhttp://b.org/news":                                                              both,
	"http://a.org/,Parish council,Weekly\nhttp://b.org/news,Town hall,Daily\n":                      both,
	"http://a.org/,weekly\nhttp://b.org/news,daily\n":                                               both,
	"http://a.org/,1\nhttp://b.org/news,2\n":                                                        both,
	"http://a.org/,,,\nhttp://b.org/news,,,\n,,,\n":                                                 both,
	"http://a.org/;Town, east;3\nhttp://b.org/news;Town, west;4\n":                                  both,
	"http://a.org/\tCaf\xe9\nhttp://b.org/news\n":                                                   both,
	"URL\nhttp://a.org/\n\ufeffURL\nhttp://b.org/news":                                              both,
	"Our seeds, as of 3.1.2027\n\nId,Seed URL\n1,\"http://a.org/\"\n2,\n3,http://b.org/news":        both,
	"sep=;\nName;Address\na.org;http://a.org/\nThe \"B\";http://b.org/news":                         both,
	"Copy,URL\nhttp://x.org/1,http://a.org/\nhttp://x.org/2,http://b.org/news":                      both,
	"URL,Note\nhttp://a.org/,\"two\nlines\"\nhttp://b.org/news,":                                    both,
	"http://a.org/  # maps, and http://c.org/\nhttp://b.org/news # daily, or so":                    both,
	"http://a.org/ The parish\nhttp://b.org/news - the town":                                        both,
	"- [The parish](http://a.org/)\n2. Town: <http://b.org/news>":                                   both,
	"“http://a.org/”\n'http://b.org/news'":                                                          both,
	"http://a.org,Parish\nhttp://b.org/news":                                                        both,
	"1,a.org\n2,bücher.de":                                                                          "a.org/ xn--bcher-kva.de/",
	"Domain\na.org.\nlocalhost:8080/x\n10.0.0.1":                                                    "a.org./ localhost:8080/x 10.0.0.1/",
	"http://a.org/annual report (1).pdf\nhttp://a.org/#/route":                                      "http://a.org/annual%20report%20(1).pdf http://a.org/#/route",
	`"http://a.org/x" # the "Mill", daily`:                                                          "http://a.org/x",
	"http://a.org/0,1518,74,00.html\nhttp://a.org/0,1518,75,00.html":                                "http://a.org/0,1518,74,00.html http://a.org/0,1518,75,00.html",
	"http://a.org/?tags=mill,river # a note\nhttp://a.org/Paris,_Texas\nhttp://a.org/?at=51.5,-0.1": "http://a.org/?tags=mill,river http://a.org/Paris,_Texas http://a.org/?at=51.5,-0.1",
	"http://a.org/x.jsp;jsessionid=1":                                                               "http://a.org/x.jsp;jsessionid=1",
	"\"http://a.org/Smith,John\"":                                                                   "http://a.org/Smith,John",
}

func TestFilesAsPeopleSaveThemGiveTheirSeeds(t *testing.T) {
	for text, want := range readable {
		if seeds, _, err := read(strings.NewReader(text)); strings.Join(seeds, " ") != want {
			t.Errorf("%q gives %q, %v", text, seeds, err)
		}
	}
}

var refused = map[string]string{
	"\"a.org/x,y\",note\nb.org/@52.1,13.4\nc.org/a,123.html":         "line 1",
	"htp://a.org/\nhttp://b.org/":                                    "line 1: \"htp://a.org/\" is not",
	"http://a.org/\r\n\r\nnonsense":                                  "line 3: \"nonsense\" is not",
	"http://a.org/\rhttp://a.org/b\xfccher":                          "line 2: \"http://a.org/b\\xfccher\" is not in UTF-8",
	"h\x00t\x00t\x00p\x00":                                           "encoding",
	"http://a.org/\n+http://(org,a,":                                 "SURT",
	"+a.org":                                                         "SURT",
	"-a.org":                                                         "SURT",
	"<?xml version=\"1.0\"?><urlset>":                                "sitemap",
	"PK\x03\x04\x00":                                                 "workbook",
	"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1":                               "workbook",
	`["http://a.org/"]`:                                              "JSON",
	"http://a.org/news the town":                                     "has a space",
	"http://a.org/ http://b.org/":                                    "more than one URL",
	"http://a.org/news,http://b.org/news":                            "more than one URL",
	"http://a.org/news;http://b.org/news":                            "more than one URL",
	"URL,Note\na.org,x\nb.org,\"Best\" news\nhttp://c.org/news":      "not closed",
	"URL,Note\na.org,x\nb.org,\"Best news\nc.org\n":                  "not closed",
	"a.org b.org":                                                    "more than one URL",
	"http://a.org/,http://b.org/":                                    "columns 1 and 2",
	"http://a.org/news,weekly\nhttp://a.org/sport,daily":             "may part columns",
	"URL,Name\nhttp://a.org/,A\nhttp://a.org/0,1.html,B":             "line 3: it has 3 columns",
	"http://a.org/,A a\nhttp://b.org/,\"B b\nhttp://c.org/,C c\n":    "line 2: a double quote",
	"http://a.org/\nhttp://a.org/" + strings.Repeat("x", 1<<20):      "line 2: longer than",
	"http://a.org/,A\nhttp://a.org/,\"" + strings.Repeat("x", 1<<20): "line 2: the row is too long",
}

func TestWhatCannotBeReadForSureIsRefusedWithItsCause(t *testing.T) {
	for text, want := range refused {
		if seeds, _, err := read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q gives %q, %v", text, seeds, err)
		}
	}
}

func TestItSaysWhatItTookAndWhatItPassedOver(t *testing.T) {
	_, notes, _ := read(strings.NewReader("Id,URL,Scope\n# old\n1,http://a.org/ # ours\n2,\n3,\n"))
	want := []string{
		"took the seeds from column 2, and passed over the other columns: \"Id\", \"Scope\"", `passed over the heading "URL"`,
		"passed over 1 line that begins with # (line 2)", "passed over 1 note beside a seed", "passed over 2 rows with nothing in that column (lines 4, 5)",
	}
	if !slices.Equal(notes, want) {
		t.Errorf("got %q", notes)
	}
	if _, notes, _ := read(strings.NewReader(Line("http://a.org/"))); notes != nil {
		t.Errorf("a clean text has the notes %q", notes)
	}
}

func TestATextThatBreaksOffIsNotTakenForWhole(t *testing.T) {
	for _, line := range []string{"http://a.org/\n", "http://a.org/,A\n"} {
		for _, lines := range []int{0, 1, 10_000} {
			text := io.MultiReader(strings.NewReader(strings.Repeat(line, lines)), iotest.ErrReader(io.ErrUnexpectedEOF))
			if _, _, err := read(text); err == nil {
				t.Errorf("%d of %q are accepted", lines, line)
			}
		}
	}
}

func TestAnyExportOfATableGivesItsSeeds(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		var text bytes.Buffer
		table := csv.NewWriter(&text)
		table.Comma = rune(separators[random.IntN(len(separators))])
		cells := make([]string, 2+random.IntN(4))
		column := random.IntN(len(cells))
		write := func(seed string, others ...string) {
			for i := range cells {
				cells[i] = pick(others...)
			}
			cells[column] = seed
			table.Write(cells)
		}
		if random.IntN(2) == 0 {
			write(pick("URL", "Adresse", "Seed URL"), "Name", "Group", "Added on")
		}
		var want []string
		for i := range 6 + random.IntN(20) {
			want = append(want, fmt.Sprintf("http://s%d.org/%s", i, pick("", "", "news/", "a.html", "about", "0,15,00.html", "a;b?c=d,e")))
			write(want[i], "", "Weekly", "Towns, villages", `The "Post"; daily`, "17", "2027-01-31", "Musée d'art")
		}
		table.Flush()
		data := strings.ReplaceAll(text.String(), "\n", pick("\n", "\r\n", "\r"))
		if random.IntN(3) == 0 {
			data, _ = unicode.UTF16(random.IntN(2) == 0, unicode.UseBOM).NewEncoder().String(data)
		}
		if seed%50 == 0 {
			var packed strings.Builder
			packer := gzip.NewWriter(&packed)
			io.WriteString(packer, data)
			packer.Close()
			data = packed.String()
		}
		if got, _, err := read(iotest.HalfReader(strings.NewReader(data))); !slices.Equal(got, want) {
			t.Fatalf("seed %d: %q, %v from\n%s", seed, got, err, &text)
		}
	}
}

// The command line sends on what it has read, so a second reading must change nothing.
func FuzzSeedsAreReadBackAsTheyAre(f *testing.F) {
	for text := range readable {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		seeds, _, err := read(strings.NewReader(text))
		if _, named := errors.AsType[*LineError](err); err != nil && !named {
			t.Fatal(err)
		}
		var lines strings.Builder
		for _, seed := range seeds {
			lines.WriteString(Line(seed))
		}
		if again, _, err := read(strings.NewReader(lines.String())); !slices.Equal(again, seeds) {
			t.Fatalf("%q became %q, %v", seeds, again, err)
		}
	})
}

func BenchmarkRead(b *testing.B) {
	for name, format := range map[string]string{"list": "https://www.site%d.org/news/\n", "names": "site%d.org\n", "table": "7,https://site%d.org/,\"Towns, villages\"\n"} {
		var text []byte
		for i := range 100_000 {
			text = fmt.Appendf(text, format, i)
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read(bytes.NewReader(text))
			}
		})
	}
}

func lines(n int, line func(i int) string) (text string) {
	for i := range n {
		text += line(i) + "\n"
	}
	return text
}

func TestAColumnIsTakenOnlyIfItIsPlainlyMeant(t *testing.T) {
	for _, c := range []struct {
		header  string
		others  int // rows that have something in the last column
		refused bool
	}{
		{"Name,Homepage,Facebook link", 3, false}, {"Name,Homepage,Facebook link", 100, true}, {"Name,Startseite,Facebook link", 80, true},
		{"Name,URL,Seed notes", 1, false}, {"#,URL,Wayback copy", 100, false}, {"Name,Seed,URL", 100, false},
		{"Name,Startseite,URL", 3, true}, {"Nr,Startseite,Kopie", 100, true}, {"Nr,Startseite,Kopie", 3, false},
	} {
		seeds, _, err := read(strings.NewReader(c.header + "\n" + lines(100, func(i int) string {
			return fmt.Sprintf("%d,%stown%d.org/,%s", i, strings.Repeat("https://", min(i, 1)), i, strings.Repeat("https://other.org/", max(0, min(c.others-i, 1))))
		})))
		if c.refused != (err != nil) || err == nil && (len(seeds) != 100 || seeds[0] != "town0.org/") {
			t.Errorf("%+v gives %d seeds, %v", c, len(seeds), err)
		}
	}
}

func TestJoinedFilesGiveTheSeedsOfBothOrAreRefused(t *testing.T) {
	kinds := []struct{ row, seed string }{
		{"http://a.org/page/N", ""}, {"http://a.org/politics/0,1518,N,00.html", ""}, {"http://a.org/N/Paris,_Texas", ""}, {"http://a.org/N?a=1,2&b=3", ""},
		{"http://a.org/story-N,Politics,2026-03-01", "http://a.org/story-N"}, {"http://a.org/page/N,A title,Ada,2026-03-01", "http://a.org/page/N"},
		{"http://a.org/N.html,Weekly", "http://a.org/N.html"}, {"N,Town,http://a.org/N", "http://a.org/N"},
		{`"http://a.org/0,N",Town hall,a,b.html`, "http://a.org/0,N"}, {"http://a.org/N/,Town hall,a,b,logo.png", "http://a.org/N/"},
	}
	for i, first := range kinds {
		for j, second := range kinds {
			for _, count := range []int{300, 3000} {
				var text strings.Builder
				var want []string
				for n := range count + 100 {
					kind := first
					if n >= count {
						kind = second
					}
					fmt.Fprintln(&text, strings.ReplaceAll(kind.row, "N", fmt.Sprint(n)))
					want = append(want, strings.ReplaceAll(cmp.Or(kind.seed, kind.row), "N", fmt.Sprint(n)))
				}
				seeds, _, err := read(strings.NewReader(text.String()))
				if i > 0 && i < 4 && j < 4 && err != nil { // Its start reads both ways.
					seeds, _, err = read(List.Mark(strings.NewReader(text.String())))
				}
				if err == nil && !slices.Equal(seeds, want) || err != nil && (i < 4 && j < 4 || i == j && i != 4) {
					t.Errorf("%d of %s and then %s give %q, %v", count, first.row, second.row, seeds[max(len(seeds)-1, 0):], err)
				}
			}
		}
	}
}

func TestAFirstLineOfProseCutsNoURL(t *testing.T) {
	for _, url := range []string{"http://a.org/%d/Paris,_Texas", "http://a.org/0,%d,00.html", "http://a.org/%d?tags=mill,river"} {
		list := lines(5, func(i int) string { return fmt.Sprintf(url, i) })
		readList := func(text string) (seeds, notes []string, err error) { return read(strings.NewReader(text)) }
		if strings.HasSuffix(url, "river") { // Each row reads as a seed and a word.
			readList = readAsListOnceRefused
		}
		for _, comment := range []string{"#Seeds, one URL per line", "#Seeds,one URL per line", "#Sites, links, notes", "#, so it begins, is a note on a site"} {
			if seeds, _, err := readList(comment + "\n" + list); !slices.Equal(seeds, strings.Fields(list)) {
				t.Errorf("%q gives %q, %v", comment, seeds, err)
			}
		}
	}
	for _, title := range []string{"Seeds, one URL per line", "#Seeds,autumn"} {
		if seeds, _, err := read(strings.NewReader(title + "\nhttp://a.org/Paris,_Texas\n")); err == nil {
			t.Errorf("%q gives %q", title, seeds)
		}
	}
}

func TestOneOddTitleDoesNotSpoilATable(t *testing.T) {
	table := "url,title\n" + lines(9, func(i int) string { return fmt.Sprintf("http://a.org/%d,A long title", i) })
	for _, title := range []string{"Node.js", "Amazon.com", "Jan/2020", "AT&T", "100%", "n/a", "4.5"} {
		if seeds, _, err := read(strings.NewReader(table + "http://a.org/x," + title)); len(seeds) != 10 || seeds[9] != "http://a.org/x" {
			t.Errorf("%q gives %q, %v", title, seeds, err)
		}
	}
	for _, url := range []string{"Paris,_Texas", "0,15.html", "?a=1,2&b=3", "a,b%20c", "a,b/", "?at=51.5,-0.1"} {
		if seeds, _, err := read(strings.NewReader(table + "http://a.org/" + url)); err == nil {
			t.Errorf("%q gives %q", url, seeds[9:])
		}
	}
}

func TestFullURLsBesideTheSitesNamesAreNotTakenForTheSeeds(t *testing.T) {
	rows := lines(9, func(i int) string { return fmt.Sprintf("town%d.org,https://other.org/%d", i, i) })
	for header, want := range map[string]string{
		"Website,Logo URL": "", "Domain,Facebook link": "", "Startseite,Logo": "", "Homepage,Contact URL": "",
		"Filename,Image URL": "https://other.org/0", "Seed,Logo URL": "town0.org/", "Website,Logo": "town0.org/", "Website,URL": "https://other.org/0", "Domain,Link": "https://other.org/0",
	} {
		if seeds, _, err := read(strings.NewReader(header + "\n" + rows)); cellAt(seeds, 0) != want {
			t.Errorf("%q gives %q, %v", header, seeds, err)
		}
	}
}

func TestAFailedFormulaIsNoComment(t *testing.T) {
	if seeds, _, err := read(strings.NewReader("Id,URL\n#N/A,http://a.org/\n#2,http://old.org/\n3,http://b.org/news\n")); strings.Join(seeds, " ") != both {
		t.Errorf("got %q, %v", seeds, err)
	}
}

func TestRegularFilesAreNotTakenForJoinedOnes(t *testing.T) {
	for _, c := range []struct{ header, usual, later string }{
		{"Top pages,Clicks,Impressions,CTR,Position", "10,100,10%,3", "10,100,10%,3.25"},
		{"URL,Owner", "City hall", "N/A"},
		{"URL,Source", "The paper", "report.pdf"},
		{"URL,Latitude,Longitude", "51.5,-0.1", "48.8,2.3"},
	} {
		var want []string
		text := c.header + "\n" + lines(16, func(i int) string {
			if i < 12 || i < 15 && c.later == "report.pdf" { // Three in a row may be URLs.
				want = append(want, fmt.Sprintf("http://a.org/%d/", i))
				return want[i] + "," + c.usual
			}
			want = append(want, fmt.Sprintf("http://a.org/page%d", i))
			return want[i] + "," + c.later
		})
		if seeds, _, err := read(strings.NewReader(text)); !slices.Equal(seeds, want) {
			t.Errorf("%q gives %q, %v", c.header, seeds, err)
		}
	}
	table := "URL,Title,Owner\n" + lines(15, func(i int) string { return fmt.Sprintf("http://a.org/%d/,The paper,City hall", i) })
	for row, before := range map[string]string{"news,Berlin,1011%d": "", "news,weekly,2024-01-02,23456%d": "", "title,%d,artykul.dhtml": table, "z%d,Q,Photo.jpg": table} {
		if seeds, _, err := read(strings.NewReader(before + lines(5, func(i int) string { return fmt.Sprintf("http://a.org/"+row, i) }))); err == nil {
			t.Errorf("%s gives %q", row, seeds)
		}
	}
	for _, url := range []string{"http://a.org/news-title,nId,71%d", "http://a.org/film,vId,712345%d"} {
		list := lines(5, func(i int) string { return fmt.Sprintf(url, i) })
		if seeds, _, err := read(strings.NewReader(list)); !slices.Equal(seeds, strings.Fields(list)) {
			t.Errorf("%s gives %q, %v", url, seeds, err)
		}
	}
}

func TestANoteMayHaveAQuoteAndAURLOnItsNextLine(t *testing.T) {
	count := 0
	for _, err := range NewReader(strings.NewReader("URL,Note\na.org,\"7\"\" singles, was\nhttps://old.org/\"\nb.org,x\n")).Seeds() {
		if count++; err != nil {
			t.Fatal(err)
		}
	}
	if count != 2 {
		t.Errorf("it has %d seeds", count)
	}
}

func TestURLsThatAreJoinedBehindAQueryAreNotOneSeed(t *testing.T) {
	for line, isJoined := range map[string]bool{
		"https://a.org/?p=1,https://b.org/,https://c.org/":   true,
		"https://a.org/?at=12:30;HTTP://b.org/":              true,
		"https://a.org/#/top,https://b.org/":                 true,
		"https://a.org/?u=https://x.org/&p=1,https://b.org/": true,
		"https://a.org/?urls=https://b.org/,https://c.org/":  false,
		"https://a.org/web/https://b.org/?tags=mill,river":   false,
	} {
		seeds, _, err := read(strings.NewReader(line + "\nhttp://d.org/\nhttp://e.org/"))
		if isJoined && !strings.Contains(fmt.Sprint(err), "more than one URL") || !isJoined && cellAt(seeds, 0) != line {
			t.Errorf("%s gives %q, %v", line, seeds, err)
		}
		if seeds, _, err := read(strings.NewReader(`"` + line + `"`)); cellAt(seeds, 0) != line {
			t.Errorf("in quotes, %s gives %q, %v", line, seeds, err)
		}
	}
}

func TestAStrayQuoteCostsNoRow(t *testing.T) {
	for _, rows := range []string{
		"2,\"Best\" news,http://a.org/\n3,\"B\",http://b.org/news\n",
		"2,\"Top\" news,\"http://b.org/news\"\n",
		"2,\"Top\" news,\"http://b.org/news\",\n",
		"2,\"say \"hi\" \nagain\",http://b.org/news\n",
	} {
		if seeds, _, err := read(strings.NewReader("Id,Title,URL\n1,C,http://c.org/\n" + rows)); !strings.Contains(fmt.Sprint(err), "a double quote") {
			t.Errorf("%q gives %q, %v", rows, seeds, err)
		}
	}
}

func TestQuotedCellsMakeATableWithoutAHeader(t *testing.T) {
	const table = `"http://a.org/sport","1"` + "\n" + `"http://b.org/news","2"`
	if seeds, _, err := read(strings.NewReader(table)); strings.Join(seeds, " ") != "http://a.org/sport http://b.org/news" {
		t.Errorf("it gives %q, %v", seeds, err)
	}
}
