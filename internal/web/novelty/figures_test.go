package novelty

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

func TestNumberedFoldersAreAllSaved(t *testing.T) {
	for i, widths := range [][]int{{3, 52}, {1, 200}, {2, 12, 31}, {2, 2, 2, 70}, {70, 3}, {2, 6, 9}, {30, 4}} {
		name, orders := "%d/", []string(nil)
		if i > 4 {
			name, orders = "part-%02d/", []string{"?C=N;O=D", "?C=M;O=A", "?C=S;O=A", "?C=D;O=A"}
		}
		pages := 4
		for _, width := range widths {
			pages *= width
		}
		whole(t, fmt.Sprint(widths), pages, home(func(r request) answer {
			a := answer{title: "Index of " + r.Path}
			switch level := strings.Count(r.Path, "/") - 2; {
			case strings.HasSuffix(r.Path, ".png"):
				return answer{bytes: r.Path, real: r.Path}
			case level == len(widths):
				a.links = []string{"../", "scan.png"}
			default:
				a.links = append(series(name, 1, widths[level]+1), "../")
			}
			a.links = slices.Concat(orders, a.links)
			return a
		}, "/bulletin/", "/courier/", "/gazette/", "/herald/"))
	}
}

func TestFiltersThatAreNumberedFoldersEnd(t *testing.T) {
	for _, filters := range []int{14, 30} {
		c := run(t, home(func(r request) answer {
			unused := slices.DeleteFunc(series("%d/", 100, 100+filters), func(name string) bool { return strings.Contains(r.Path, name) })
			return answer{title: "No products", links: unused}
		}, "/shop/"), modes()[0], 2000)
		if len(c.queue) > 0 || c.dropped == 0 {
			t.Errorf("%d filters: after %d requests %d are queued, and %d left out", filters, c.requests, len(c.queue), c.dropped)
		}
	}
}

func TestTablesOfFiguresAreAllSaved(t *testing.T) {
	const towns = 150
	contests := []string{"mayor", "council", "governor"}
	for _, row := range []string{"<tr><td>%s<td>%d", "<li>%s: %d votes", "<dt>%s<dd>%d00", "%s %d, "} {
		for _, form := range []string{"/results/%s/%s/%s", "/results?town=%s&contest=%s&by=%s"} {
			for _, ways := range [][]string{{"postal"}, {"postal", "early", "proxy", "abroad", "late"}} {
				pages := map[string]answer{}
				table := func(url string, links ...string) string {
					random := rand.New(rand.NewPCG(xxh3.HashString(url), 0))
					a := answer{title: "Results", links: links, real: url}
					for _, party := range []string{"Red", "Blue", "Green"} {
						a.extra += fmt.Sprintf(row, party, 100+random.IntN(1400))
					}
					pages[url] = a
					return url
				}
				for n := range towns {
					town := answer{title: word(n)}
					for _, contest := range contests {
						details := each(0, len(ways), func(i int) string { return table(fmt.Sprintf(form, word(n), contest, ways[i])) })
						town.links = append(town.links, table(fmt.Sprintf(form, word(n), contest, ""), details...))
					}
					pages["/town/"+word(n)] = town
				}
				whole(t, fmt.Sprint(row, form, len(ways)), towns*len(contests)*(1+len(ways)), home(func(r request) answer {
					if n := 0; r.scan("/?page=%d", &n) && n < towns/10 {
						return answer{title: "Towns", links: append(each(10*n, 10*n+10, func(i int) string { return "/town/" + word(i) }), fmt.Sprint("/?page=", n+1))}
					}
					return pages[r.RequestURI()]
				}, "/?page=0"))
			}
		}
	}
}

// printouts put a text into a file that also says when it was made.
var printouts = map[string]func(text string, made int) string{
	"a PDF": func(text string, made int) string {
		var packed bytes.Buffer
		w := zlib.NewWriter(&packed)
		fmt.Fprintf(w, "BT (%s) Tj ET", text)
		w.Close()
		return fmt.Sprintf("%%PDF-1.4\n1 0 obj\n<</ID %d>>\nendobj\n2 0 obj\n<</Filter/FlateDecode/Length %d>>\nstream\n%s\nendstream\nendobj\n", made, packed.Len(), &packed)
	},
	"a sheet": func(text string, made int) string {
		var packed bytes.Buffer
		w := zip.NewWriter(&packed)
		for _, member := range [][2]string{{"docProps/core.xml", fmt.Sprint(made)}, {"xl/sheet1.xml", text}} {
			content, _ := w.Create(member[0])
			content.Write([]byte(member[1]))
		}
		w.Close()
		return packed.String()
	},
	"RTF": func(text string, made int) string {
		return `{\rtf1 ` + text + time.Unix(int64(made), 0).UTC().Format(" 15:04:05}")
	},
}

// withPrintouts is a calendar of months with a file for each, from a first year on.
func withPrintouts(first int, file func(r request, month time.Time) answer) site {
	return home(func(r request) answer {
		month := time.Date(r.number("y"), time.Month(r.number("m")), 1, 0, 0, 0, 0, time.UTC)
		if r.Path == "/print" {
			return file(r, month)
		}
		a := answer{title: month.Format("January 2006"), links: []string{month.Format("/print?y=2006&m=1")}}
		if first == 0 || month.Year() > first || month.Month() > 1 {
			a.links = append(a.links, month.AddDate(0, -1, 0).Format("/cal?y=2006&m=1"))
		}
		if first == 0 {
			a.links = append(a.links, month.AddDate(0, 1, 0).Format("/cal?y=2006&m=1"))
		}
		return a
	}, "/cal?y=2026&m=12")
}

func TestAnEmptyCalendarEndsAlthoughEachMonthHasAFile(t *testing.T) {
	for name, printout := range printouts {
		specimen{name, withPrintouts(0, func(r request, month time.Time) answer {
			return answer{bytes: printout(month.Format("January 2006, from Monday"), r.serial)}
		}), 0, 3000}.checkTrap(t)
		whole(t, name+" with figures", 1200, withPrintouts(1927, func(r request, month time.Time) answer {
			return answer{bytes: printout(fmt.Sprint(month.Format("January 2006: "), r.random.IntN(999), " ", r.random.IntN(999)), 0), real: r.RequestURI()}
		}))
	}
}

func FuzzPrintouts(f *testing.F) {
	for _, printout := range printouts {
		f.Add([]byte(printout("May 2027", 1)))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if !new(sketch).decode(OfPrintout("http://a.test/print?y=2027", file)) {
			t.Error("it has no sketch")
		}
	})
}
