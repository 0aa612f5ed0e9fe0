package site_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/sys/calendar"
)

func read(text string, old ...site.Site) (all []site.Site, notes string, _ error) {
	table := site.NewTable([]byte(text))
	known := func(url string) (site.Site, error) {
		if i := slices.IndexFunc(old, func(s site.Site) bool { return s.URL == url }); i >= 0 {
			return old[i], nil
		}
		return site.New(url), nil
	}
	for row, err := range table.Sites(known) {
		if err != nil {
			return nil, "", err
		}
		all = append(all, row.Site)
	}
	return all, strings.Join(table.Notes(), "\n"), nil
}

func written(sites []site.Site) string {
	var text bytes.Buffer
	if err := site.WriteTable(&text, slices.Values(sites)); err != nil {
		panic(err)
	}
	return text.String()
}

func areEqual(a, b []site.Site) bool {
	return slices.EqualFunc(a, b, func(a, b site.Site) bool { return proto.Equal(a.Record(""), b.Record("")) })
}

func TestEachCellSetsWhatItsColumnNames(t *testing.T) {
	for cells, want := range map[string]string{
		"Seed Type|One Page":                      `{"scope":{"kind":"page"}}`,
		"TYPE|standard":                           `{"scope":{"kind":"prefix"}}`,
		"Scope|Standard+":                         `{"scope":{"kind":"prefix"}}`,
		"Scope|One Page Plus External Links":      `{"scope":{"kind":"any","max_depth":1}}`,
		"Type|Newspaper":                          `{"type":"Newspaper"}`,
		"Type,Scope|page,domain":                  `{"type":"page"}{"scope":{"kind":"domain"}}`,
		"Subject,dc:subject,Subjects|a,,b":        `{"subject":["a","b"]}`,
		"Document Limit,Depth|\"12,000\",0":       `{"limits":{"max_pages":12000},"scope":{"max_depth":0}}`,
		"max_pages|5000.0":                        `{"limits":{"max_pages":5000}}`,
		"Data Limit,Time Limit|\"1,5 GB\",3 Days": `{"limits":{"max_bytes":1500000000,"max_seconds":259200}}`,
		"exclude|\"/a/\n /b/ \n\"":                `{"scope":{"exclude":["/a/","/b/"]}}`,
		"Frequency|Twice Daily":                   "twice-daily",
		"Frequency|Semi-annual":                   "semiannual",
		"every|@quarterly":                        "quarterly",
		"every|120m":                              "2h",
		"Frequency,Access,Active|Annual,Private,": "yearly unlisted",
		"Frequency,Active|One-Time,FALSE":         " paused",
	} {
		names, values, _ := strings.Cut(cells, "|")
		sites, _, err := read("URL," + names + "\nhttp://a.test/," + values)
		if err != nil {
			t.Errorf("%s: %v", cells, err)
			continue
		}
		r := sites[0].Record("")
		got := string(r.Metadata) + string(r.Settings) + strings.TrimPrefix(r.Every, site.Never) + map[bool]string{true: " unlisted"}[r.Unlisted] + map[bool]string{true: " paused"}[r.Paused]
		if got != want {
			t.Errorf("%s gives %s, want %s", cells, got, want)
		}
	}
}

func TestAMistakeIsRefusedWithItsLine(t *testing.T) {
	const head = "url,title,scope,every,max_pages,max_bytes\nhttp://a.test/,\"two\nlines\"\n\n"
	for text, want := range map[string]string{
		"":                                      "line 1: no column is named URL",
		"http://a.test/,A\n":                    "line 1: no column is named URL",
		"PK\x03\x04":                            "line 1: this is a workbook",
		"My sites\nurl,title\n":                 "line 2: no site follows",
		"url,Frequency,every\n":                 "line 1: the columns",
		"url,Type\na.test,One Page\nb.test,Map": "line 3: Type",
		"url,Data Limit\na.test,5":              "line 2: Data Limit: \"5\" has no unit",
		head + "ftp://b.test/":                  "line 5: ",
		head + "http://me:hush@b.test/":         "line 5: url: it has a password",
		head + ",B":                             "line 5: it has no URL",
		head + "b.test,Caf\xe9":                 "line 5: it is not text in UTF-8",
		head + "b.test,B,Smith":                 "line 5: scope",
		head + "b.test,B,,often":                "line 5: every",
		head + "b.test,B,,7m":                   "line 5: every",
		head + "b.test,B,,,0":                   "line 5: max_pages",
		head + "b.test,B,,,1.5":                 "line 5: max_pages",
		head + "b.test,B,,,,1.07374E+09":        "line 5: max_bytes",
		head + "b.test,B,,,,1.500 GB":           "line 5: max_bytes",
		head + "b.test,B,,,,,more":              "line 5: it has more cells",
		head + "b.test,\"B\nc.test,C":           "line 5: a double quote",
		head + "HTTP://A.test,other":            "line 5: line 2 has http://a.test/ too",
	} {
		if _, _, err := read(text); err == nil || !strings.HasPrefix(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("%q: %v, want %s", text, err, want)
		}
	}
}

func TestWhatIsPassedOverIsNoted(t *testing.T) {
	sites, notes, err := read("Our sites\nurl,Group,scope,access,title\na.test,x,Standard Plus\na.test,y,Standard Plus\n#b.test\nc.test,,,Private,\"7 inch\nhttp://d.test/,,,,D\"\n")
	if err != nil || len(sites) != 2 {
		t.Fatal(sites, err)
	}
	for _, want := range []string{"Line 1: the row is above", `"Group"`, "Line 3: Standard Plus", "Line 4: the row repeats", "Line 5: the row begins with #", "Line 6: the site will not be listed", "Line 6: a cell in double quotes"} {
		if !strings.Contains(notes, want) {
			t.Errorf("the notes lack %s:\n%s", want, notes)
		}
	}
}

func TestAMissingColumnKeepsAndAnEmptyCellResets(t *testing.T) {
	old, _, _ := read("url,title,subject,scope,max_pages\na.test,A,news,One Page+,5")
	want, _, _ := read("url,subject,scope,max_pages\na.test,news,Standard,5")
	if got, _, err := read("url,title,scope\na.test,,Standard", old...); !areEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestATableHasAtMostTheSitesOfACollection(t *testing.T) {
	text := []byte("url\n")
	for n := range site.MaxSites + 1 {
		text = fmt.Appendf(text, "s%d.test\n", n)
	}
	if _, _, err := read(string(text)); err == nil || !strings.HasPrefix(err.Error(), "line 50002: a collection may have") {
		t.Error(err)
	}
}

var fragments = []string{"a", "Ünï", " ", ",", ";", "|", "\t", `"`, "'", "=", "+", "-", "@", "＝", "#", "\n", "\r\n", "(", ")", "url", "http://x.test/", "One Page", "\u00a0", "\ufeff", "%", "?"}

func randomSites(random *rand.Rand) (all []site.Site) {
	text := func() (s string) {
		for range random.IntN(5) {
			s += fragments[random.IntN(len(fragments))]
		}
		return s
	}
	for n := 0; len(all) < 4; n++ {
		s := site.New(fmt.Sprintf("%ss%d.test/%s", []string{"", "http://"}[random.IntN(2)], n, text()))
		s.Metadata = crawl.Metadata{"title": text(), "type": text(), "subject": []string{text(), text(), text()}}
		s.Scope.Kind, s.Every = []string{"page", "host", "any"}[random.IntN(3)], []string{"", "15m", "yearly", "*/5 1,2 * * *"}[random.IntN(4)]
		if s.Listed, s.Paused = random.IntN(2) == 0, random.IntN(2) == 0; random.IntN(2) == 0 {
			s.Scope.Exclude, s.Scope.MaxDepth, s.Limits.MaxBytes = []string{"x" + text(), text() + "y"}, new(random.IntN(3)), new(1+random.Int64N(1e18))
		}
		if s.Tidy() == nil {
			all = append(all, s)
		}
	}
	return all
}

// resave writes a table's cells again as some spreadsheet would.
func resave(t *testing.T, random *rand.Rand, rows [][]string) string {
	var file bytes.Buffer
	w := csv.NewWriter(&file)
	w.Comma, w.UseCRLF = rune(",;\t|"[random.IntN(4)]), random.IntN(2) == 0
	file.WriteString([]string{"", "sep=" + string(w.Comma) + "\n", "Our sites, 2027\n\n"}[random.IntN(3)])
	blank, reversed := make([]string, random.IntN(3)), random.IntN(2) == 0
	for i, row := range rows {
		if row = slices.Clone(row); reversed { // The subjects keep their order.
			row[0], row[2] = row[2], row[0]
		}
		for j := range row {
			if i == 0 && reversed {
				row[j] = " " + strings.ToUpper(row[j])
			}
		}
		_ = w.WriteAll([][]string{append(row, blank...), blank}) // into memory
	}
	if random.IntN(3) > 0 {
		return file.String()
	}
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(file.String())
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestAnExportStaysTextAndComesBackHoweverItIsSaved(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		sites := randomSites(random)
		text := written(sites)
		rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(text, "\ufeff"))).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		for _, cell := range slices.Concat(rows...) {
			if strings.IndexAny(cell, "=+-@＝\t\r") == 0 {
				t.Fatalf("seed %d: a spreadsheet would run %q", seed, cell)
			}
		}
		for _, text := range []string{text, resave(t, random, rows)} {
			if back, _, err := read(text); !areEqual(back, sites) {
				t.Fatalf("seed %d: %v\n%q comes back as\n%q", seed, err, text, written(back))
			}
		}
		for _, s := range sites {
			if back, err := site.Of(s.Record("")); err != nil || len(site.Differences(back, s)) > 0 {
				t.Fatalf("seed %d: the record of %+v gives %+v, %v", seed, s, back, err)
			}
		}
	}
}

func FuzzATableGivesSitesThatSurviveAnExportOrNamesALine(f *testing.F) {
	f.Add("Seed URL;Title;Type;Frequency;exclude\nhttp://a.test/;'=x;One Page+;Weekly;\"a\nb\"\n")
	f.Add("title\turl\tmax_bytes\nA\ta.test/(x)\t2 GB")
	f.Fuzz(func(t *testing.T, text string) {
		sites, _, err := read(text)
		if _, hasLine := errors.AsType[*seedfile.LineError](err); hasLine {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		if back, _, err := read(written(sites)); !areEqual(back, sites) {
			t.Fatalf("%v: %q comes back as %q", err, written(sites), written(back))
		}
	})
}

func TestEachWordIsDueSoOftenAtTimesOfItsOwn(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(-time.Second)
	for every, want := range map[string]int{"twice-daily": 728, "daily": 364, "weekly": 52, "monthly": 12, "bimonthly": 6, "quarterly": 4, "semiannual": 2, "yearly": 1} {
		lines := map[string]bool{}
		for name := range 20 {
			line, runs := site.Cron(every, fmt.Sprint(name)), 0
			times, err := calendar.Parse(line, "UTC")
			if lines[line] = true; err != nil {
				t.Fatal(err)
			}
			for at := times.Next(start); !at.After(start.AddDate(0, 0, 364)); at = times.Next(at) {
				runs++
			}
			if runs != want {
				t.Errorf("%s, as %s, is due %d times in 52 weeks", every, line, runs)
			}
		}
		if len(lines) < 18 {
			t.Errorf("20 sites that are %s have only %d times", every, len(lines))
		}
	}
}

func TestAFileThatIsCutOffBeforeItsLastCellIsRefused(t *testing.T) {
	const head, row = "url,scope,access,title\n", "http://a.test/news/,One Page,Private,A"
	for n := 1; n <= strings.LastIndex(row, ","); n++ {
		if sites, _, err := read(head + row[:n]); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%s gives %+v, %v", row[:n], sites, err)
		}
	}
	for _, whole := range []string{row, "a.test,page\n", "a.test,page\r", "a.test,page,,", "a.test\n# the end"} {
		if _, _, err := read(head + whole); err != nil {
			t.Errorf("%q: %v", whole, err)
		}
	}
}

func TestRowsThatGiveNoSiteArePaidForToo(t *testing.T) {
	spent := errors.New("spent")
	for _, row := range []string{"a.test,\n", "#,\n", ",\n"} {
		table, paid := site.NewTable([]byte("url,type\na.test,\n"+strings.Repeat(row, 100_000))), 0
		table.Pay = func() error {
			if paid++; paid == 45 {
				return spent
			}
			return nil
		}
		var last error
		for _, last = range table.Sites(func(url string) (site.Site, error) { return site.New(url), nil }) {
		}
		if last != spent || paid != 45 {
			t.Errorf("%q: %v after %d payments", row, last, paid)
		}
	}
}

func TestNoSiteHasAURLThatItsExportWouldNotGiveBack(t *testing.T) {
	for _, url := range []string{"http://a.test/#/a\u200f", "http://a.test/#/a\u00a0b", "-a.test", "http://(test,a,)/"} {
		if s := site.New(url); s.Tidy() == nil {
			t.Errorf("%q is taken", url)
		}
	}
}

func TestWordsWithQuotesAndBackslashesAreFound(t *testing.T) {
	s := site.New("http://a.test/")
	s.Metadata["subject"] = `The "Gazette" A\B`
	if !site.WordsOf(`the "gazette" a\b`).AreIn(s.Record("")) {
		t.Error("a subject does not find its own site")
	}
}
