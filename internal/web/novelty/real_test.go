package novelty

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// whole checks that a crawl gets so many real pages. It may leave out others.
func whole(t *testing.T, name string, pages int, s site) {
	specimen{name, s, pages, 4*int64(pages) + 3000}.check(t, func(*testing.T, *trial) {})
}

// differences are the little in which a site's real pages may differ.
var differences = map[string]func(n int) answer{
	"their number": func(n int) answer { return answer{title: fmt.Sprint("Item ", n)} },
	"their path":   func(n int) answer { return answer{title: fmt.Sprint("/thing/", n)} },
	"a shelf mark": func(n int) answer { return answer{title: "Record", extra: fmt.Sprintf("<td>MS-%d/b", 7*n+3)} },
	"a price":      func(n int) answer { return answer{title: "Screw", extra: fmt.Sprintf("<td>%.2f €", float64(n)*0.37)} },
	"an ISBN":      func(n int) answer { return answer{title: fmt.Sprint("ISBN ", 9780000000000+7919*n)} },
	"a number and a date": func(n int) answer {
		return answer{title: fmt.Sprintf("Letter %d, of %s", n, today.AddDate(-90, 0, n).Format("2 January 2006"))}
	},
	"a number and a word": func(n int) answer { return answer{title: fmt.Sprint(word(n%5), " plank no. ", n)} },
	"two known names":     func(n int) answer { return answer{title: word(n%50) + " " + word(n/50)} },
	"a picture": func(n int) answer {
		return answer{title: "Photograph", extra: fmt.Sprintf(`<img src="/file/%d.jpg">`, n)}
	},
	"a picture's digest": func(n int) answer {
		return answer{title: "Photograph", extra: fmt.Sprintf(`<div style="background: url(/file/%016x.jpg)"></div>`, mix(1, uint64(n)))}
	},
	"a picture's query": func(n int) answer {
		return answer{title: "Photograph", extra: fmt.Sprintf(`<img src="/file/show?id=%016x">`, mix(1, uint64(n)))}
	},
	"a missing picture": func(n int) answer {
		return answer{title: "Photograph", extra: fmt.Sprintf(`<img src="/lost/%d.jpg">`, n)}
	},
	"a download": func(n int) answer {
		return answer{title: "Scan", links: []string{fmt.Sprintf("/file/%x.pdf", mix(1, uint64(n)))}}
	},
	"a field's value": func(n int) answer { return answer{title: "Record", extra: "<input readonly value=" + word(n) + ">"} },
	"a link to another site": func(n int) answer {
		return answer{title: "Film", links: []string{fmt.Sprintf("http://films.test/watch?v=%x", mix(1, uint64(n)))}}
	},
	"a script's data": func(n int) answer {
		return answer{title: "Viewer", extra: fmt.Sprintf(`<script type="application/json">{"text": %q}</script>`, prose(n)[3:90])}
	},
}

func withFiles(s site) site {
	return func(r request) answer {
		if strings.HasPrefix(r.Path, "/file/") {
			return answer{bytes: r.RequestURI()}
		}
		return s(r)
	}
}

func TestPagesThatDifferLittleAreAllSaved(t *testing.T) {
	const things = 2700 // Their numbers pass through all that look like years.
	for name, differ := range differences {
		for _, format := range []string{"/thing/%d", "/index.php?option=com&view=thing&id=%d&Itemid=7&lang=1"} {
			whole(t, name+" in a chain of "+format, things, home(withFiles(func(r request) answer {
				var n int
				if !r.scan(format, &n) {
					return answer{}
				}
				a := differ(n)
				a.real, a.links = r.RequestURI(), append(a.links, fmt.Sprintf(format, min(n+1, things)), "/")
				return a
			}), fmt.Sprintf(format, 1), "/a", "/b", "/c", "/d"))
		}
		whole(t, name+" under a pager", things, home(withFiles(func(r request) answer {
			var n int
			if r.scan("/list?page=%d", &n) {
				return answer{title: "Catalogue", links: append(series("/list?page=%d", n+1, min(n+2, things/10)), series("/thing/%d", 10*n, 10*n+10)...)}
			} else if !r.scan("/thing/%d", &n) {
				return answer{}
			}
			a := differ(n)
			a.real = r.Path
			return a
		}), "/list?page=0"))
	}
}

func TestLongPagersAreFollowedToTheirEnds(t *testing.T) {
	const pages = 600
	lists := func(perPage int, post func(request, int) answer, also ...string) site {
		return home(func(r request) answer {
			var n int
			switch {
			case r.scan("/page/%d/", &n):
				a := answer{title: fmt.Sprint("Page ", n), real: r.Path, links: series("/post/%d", perPage*n, perPage*(n+1))}
				a.links = append(a.links, series("/page/%d/", n+1, min(n+2, pages))...)
				return a
			case r.scan("/post/%d", &n):
				return post(r, n)
			}
			return answer{title: "All", links: series("/post/%d", 0, perPage*pages)}
		}, append(also, "/page/0/")...)
	}
	story := func(r request, n int) answer { return answer{title: word(n), extra: prose(n), real: r.Path} }
	whole(t, "three posts each", 4*pages, lists(3, story))
	whole(t, "one post each", 2*pages, lists(1, story))
	whole(t, "posts that are known", 4*pages, lists(3, story, "/all"))
	whole(t, "posts with only a number", 2*pages, lists(1, func(r request, _ int) answer { return answer{title: r.Path, real: r.Path} }))
	whole(t, "a long stretch of withdrawn posts", 4*pages-1200, lists(3, func(r request, n int) answer {
		if 30 <= n && n < 1230 {
			return answer{status: 410, title: "Withdrawn"}
		}
		return story(r, n)
	}))
}

func TestPagesBehindLikeIndexesAreAllSaved(t *testing.T) {
	albums := func(name func(int) string) site {
		return home(func(r request) answer {
			switch strings.Count(r.Path, "/") {
			case 3:
				return answer{title: "Welcome", links: []string{"enter/"}}
			case 4:
				return answer{title: "Choose", links: []string{"texts/", "notes/"}}
			}
			return answer{title: "Text", extra: prose(r.Path), real: r.Path}
		}, each(0, 700, func(i int) string { return "/album/" + name(i) + "/" })...)
	}
	whole(t, "named albums", 1400, albums(word))
	whole(t, "numbered albums", 1400, albums(func(i int) string { return fmt.Sprint(i) }))
	whole(t, "folders by date", 8*12*28, home(withFiles(func(r request) answer {
		a := answer{title: "Index of " + r.Path}
		switch strings.Count(r.Path, "/") {
		case 3:
			a.links = series("%02d/", 1, 13)
		case 4:
			a.links = series("%02d/", 1, 29)
		case 5:
			a.links = []string{"report/"}
		default:
			a.extra, a.real = prose(r.Path), r.Path
		}
		return a
	}), series("/data/%d/", 2010, 2018)...))
	whole(t, "versions of a manual that differ in one page", 12, home(func(r request) answer {
		var version, chapter, section int
		switch {
		case r.scan("/docs/v%d/ch%d/s%d.html", &version, &chapter, &section) && chapter == 19 && section == 9:
			return answer{title: "Changes", extra: prose(r.Path), real: r.Path}
		case r.scan("/docs/v%d/ch%d/s%d.html", &version, &chapter, &section):
			return answer{title: "Section", extra: prose(100*chapter + section)}
		case r.scan("/docs/v%d/ch%d/", &version, &chapter):
			return answer{title: word(chapter), links: series("s%d.html", 0, 10)}
		}
		return answer{title: "Contents", links: series("ch%d/", 0, 20)}
	}, series("/docs/v%d/", 0, 12)...))
}

func TestPagesByDateAreAllSavedIfEachHasSomething(t *testing.T) {
	const days = 2500
	for name, content := range map[string]func(int) string{
		"a text": func(n int) string { return prose(n) },
		"a picture": func(n int) string {
			return fmt.Sprintf(`<img src="/file/%s.png">`, today.AddDate(0, 0, -n).Format("20060102"))
		},
		"a draw": func(n int) string {
			return strings.Join(each(0, 6, func(i int) string { return fmt.Sprint("<li>", 1+mix(uint64(n), uint64(i))%49) }), "")
		},
		"readings": func(n int) string {
			return fmt.Sprintf("<p>Rain: %.1f mm</p><p>Pressure: %d</p>", float64(mix(1, uint64(n))%300)/10, 980+mix(2, uint64(n))%60)
		},
	} {
		whole(t, name, days, home(withFiles(func(r request) answer {
			day, _ := time.Parse("/daily/2006/01/02", r.Path)
			n := int(today.Sub(day).Hours() / 24)
			before := today.AddDate(0, 0, -min(n+1, days-1))
			return answer{title: day.Format("2 January 2006"), extra: content(n), real: r.Path, links: []string{before.Format("/daily/2006/01/02")}}
		}), today.Format("/daily/2006/01/02")))
	}
}

func TestADictionaryWhosePagesShowOnlyTheirWordsIsSavedWhole(t *testing.T) {
	words := each(0, 2000, word)
	whole(t, "a chain", len(words), home(func(r request) answer {
		name := strings.TrimPrefix(r.Path, "/w/")
		return answer{title: name, real: name, links: []string{words[(slices.Index(words, name)+1)%len(words)]}}
	}, "/w/"+words[0]))
}

func TestTrapsCostTheRestOfTheirSiteNothing(t *testing.T) {
	c := calendars()["in the path"]
	c.steps, c.events = []int{-1, 1}, monthsAway(-30, 2)
	events, errors := c.site(), withErrorPage(5, 1, func(request) answer { return answer{title: "Home"} })
	specimen{"a catalogue beside two", home(func(r request) answer {
		var n int
		if r.scan("/thing/%d", &n) {
			return answer{title: fmt.Sprint("Thing ", n), real: r.Path, links: series("/thing/%d", n+1, min(n+2, 3000))}
		} else if a := events(r); a.title != "" {
			return a
		}
		return errors(r)
	}, "/thing/0", "/old/leaflet.html", c.link(c.month, today, false)), 3002, 6000}.checkTrap(t)
}

func TestACatalogueWhosePagesLinkToSomeOfTheirNeighboursIsSavedWhole(t *testing.T) {
	whole(t, "from one to six", 2000, home(func(r request) answer {
		n := r.number("id")
		return answer{title: fmt.Sprint("Coin ", n), real: r.RawQuery, links: series("/coin?id=%d", n+1, min(n+7-n%6, 2000))}
	}, "/coin?id=0"))
}

func TestStoriesWithRandomIDsWhoseTextIsDataAreAllSaved(t *testing.T) {
	paths := each(0, 400, func(n int) string { return fmt.Sprintf("/story/%016x", mix(1, uint64(n))) })
	whole(t, "a chain", len(paths), home(func(r request) answer {
		data := fmt.Sprintf(`<script>window.state = {"text": %q}</script>`, prose(r.Path))
		return answer{title: "Story", extra: data, real: r.Path, links: []string{paths[(slices.Index(paths, r.Path)+1)%len(paths)]}}
	}, paths[0]))
}

func TestATranslationIsFoundBehindPagesThatAreNotTranslated(t *testing.T) {
	const topics = 30
	languages := strings.Fields("/en/ /da/ /de/ /es/ /fr/ /more")
	c := run(t, home(func(r request) answer {
		language, path, _ := strings.Cut(r.Path[1:], "/")
		a := answer{title: "Manual", extra: prose(path), real: r.Path}
		switch {
		case r.Path == "/more": // Korean comes when the other copies have spent the site's allowance.
			return answer{title: "More languages", links: []string{"/asia"}}
		case r.Path == "/asia":
			return answer{title: "Languages of the east", links: []string{"/ko/"}}
		case path == "":
			a.links = append([]string{"details.html"}, each(0, topics, func(n int) string { return word(n) + "/" })...)
		case strings.HasSuffix(path, "/"):
			a.links = []string{"details.html", "/en/" + path}
		case language == "ko" && strings.HasPrefix(path, word(topics-1)):
			a.extra = prose(r.Path)
		}
		return a
	}, languages...), mode{window: 1, crashEvery: 97}, 2000)
	if want := len(languages) * (2 + 2*topics); len(c.got) != want || c.dropped > 0 {
		t.Errorf("got %d of %d pages, and dropped %d links", len(c.got), want, c.dropped)
	}
}

func TestCopiesAreKnownForAsLongAsTheirText(t *testing.T) {
	tracker := New(nil)
	tracker.SetOverBudget(true)
	scope, _ := crawl.NewScope(crawl.DefaultSpec().Scope, []string{"http://valley.test/"})
	for n := range 20 {
		edition := "http://valley.test/" + word(n) + "/"
		page := read(crawl.Entry{URL: edition + "index.html"}, answer{title: "Contents", links: each(0, 100, word)}, scope, nil)
		tracker.Judge(page)
		p := &tracker.page
		if p.Page = page; p.decode(page.Sketch) && n > 0 && tracker.editionOf(p) != edition {
			t.Fatalf("%s is not known as a copy", page.Entry.URL)
		}
		for i := range tracker.marks.most / 2 {
			tracker.marks.add(mix(uint64(n), uint64(i)))
		}
	}
}

func TestPagesThatShowOnlyAKeyAreAllSaved(t *testing.T) {
	whole(t, "a chain", 400, home(func(r request) answer {
		n := r.number("id")
		return answer{title: "Key", extra: "<pre>" + token(r, base64URL, 200), real: r.RawQuery, links: series("/key?id=%d", n+1, min(n+2, 400))}
	}, "/key?id=0"))
}

func TestHostsThatDrawOnTheSameTextsAreAllSaved(t *testing.T) {
	const hosts, stories, texts = 300, 3, 40
	tracker := New(nil)
	scope, _ := crawl.NewScope(crawl.DefaultSpec().Scope, series("http://h%d.valley.test/", 0, hosts))
	for host := range hosts {
		e := crawl.Entry{URL: fmt.Sprintf("http://h%d.valley.test/", host)}
		for n := range stories {
			// The second half of the hosts mirror the first.
			choice := each(0, 8, func(i int) string { return prose(mix(uint64(host%(hosts/2)), uint64(8*n+i)) % texts) })
			page := read(e, answer{title: fmt.Sprint("Story ", n), extra: strings.Join(choice, "")}, scope, nil)
			if got, want := tracker.Judge(page).Barren, host >= hosts/2; got != want {
				t.Fatalf("%s: barren is %v, want %v", e.URL, got, want)
			}
			e = crawl.Entry{URL: fmt.Sprintf("http://h%d.valley.test/story/%d", host, n+1), Via: e.URL}
		}
	}
}

func TestPagesThatDifferOnlyInADrawingOrAChecksumAreAllSaved(t *testing.T) {
	const pages = 400
	name := func(n int) string { return fmt.Sprintf("/item/%016x", mix(1, uint64(n))) }
	numbers := map[string]int{}
	for n := range pages {
		numbers[name(n)] = n
	}
	for kind, markup := range map[string]func(request) string{
		"a path":            func(r request) string { return fmt.Sprintf(`<svg><path d="M0 0L%d 9z"/></svg>`, numbers[r.Path]) },
		"bars":              func(r request) string { return fmt.Sprintf(`<svg><rect height="%d"></rect></svg>`, numbers[r.Path]) },
		"a data URL":        func(r request) string { return `<img src="data:image/png;base64,` + token(r, base64URL, 60) + `">` },
		"a SHA-1":           func(r request) string { return "<p>Checksum " + token(r, hexDigits, 40) },
		"an MD5":            func(r request) string { return "<p>Checksum " + token(r, hexDigits, 32) },
		"an MD5 in a table": func(r request) string { return "<table><tr><th>MD5<td>" + token(r, hexDigits, 32) },
		"a SHA-256": func(r request) string {
			return "<code>" + token(r, hexDigits, 64) + "</code><p>" + token(r, "123456789", 7) + " bytes"
		},
	} {
		whole(t, kind, pages, home(func(r request) answer {
			n := numbers[r.Path]
			return answer{title: "Item", extra: markup(r), real: r.Path, links: each(n+1, min(n+2, pages), name)}
		}, name(0)))
	}
}
