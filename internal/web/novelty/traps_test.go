package novelty

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// noises are what sites put on every page, and what changes from one request to the next.
var noises = map[string]func(request) string{
	"nothing": func(request) string { return "" },
	"a clock": func(r request) string {
		now := time.Unix(1_799_400_000+int64(r.serial), int64(r.random.IntN(1e9))).UTC()
		return fmt.Sprintf("<p>It is %s</p><p>%s</p><p>%d.%d</p>", now.Format(time.ANSIC), now.Format(time.RFC3339Nano), now.Unix(), now.Nanosecond())
	},
	"tokens": func(r request) string {
		return fmt.Sprintf("<p>Ray %s, request %s-%s-%s</p><p>%s</p><script>csrf=%q</script>", token(r, hexDigits, 16),
			token(r, hexDigits, 8), token(r, hexDigits, 4), token(r, hexDigits, 12), token(r, base64URL, 22), token(r, base64URL, 32))
	},
	"short tokens": func(r request) string { // Each has a digit. One of letters alone may be a word, and buys a further allowance.
		return fmt.Sprintf("<p>Trace %s7</p><p>Key %s7</p><p>Ticket %d</p>", token(r, hexDigits, 7), token(r, base64URL[:62], 10), r.random.IntN(1e9))
	},
	"a counter": func(r request) string {
		return fmt.Sprintf("<p>You are visitor %d</p><p>Made in %.3f seconds</p>", 100+r.serial, r.random.Float64())
	},
	"a random quotation": func(r request) string { return prose(r.random.IntN(12)) },
	"a pixel": func(r request) string {
		return fmt.Sprintf(`<img src="/pixel.gif?r=%d"><img src="/t/%s.gif">`, r.random.IntN(1e9), token(r, hexDigits, 16))
	},
}

func (s specimen) checkTrap(t *testing.T) {
	s.check(t, func(t *testing.T, c *trial) {
		if c.dropped == 0 && len(c.aliases) == 0 {
			t.Error("nothing was left out, so it is no trap")
		}
	})
}

func (s specimen) checkNoisyTrap(t *testing.T) {
	for name, noise := range noises {
		specimen{s.name + " with " + name, everywhere(s.site, noise), s.pages, s.most * (1 + int64(2*strings.Count(name, "pixel")))}.checkTrap(t)
	}
}

// withErrorPage makes a site of so many sections, which has dead links and a menu of relative ones on its error page.
func withErrorPage(sections, dead int, errorPage func(request) answer) site {
	menu := each(0, sections, func(i int) string { return word(i) + "/" })
	return home(func(r request) answer {
		if slices.Contains(menu, r.Path[1:]) {
			return answer{title: r.Path, links: []string{"/"}, real: r.Path}
		} else if strings.HasSuffix(r.Path, ".gif") {
			return answer{bytes: "pixel"}
		}
		a := errorPage(r)
		a.links = menu
		return a
	}, slices.Concat(menu, each(0, dead, func(i int) string { return "/" + word(100+i) + "/leaflet.html" }))...)
}

func TestRelativeLinksOnErrorPagesEnd(t *testing.T) {
	for name, errorPage := range map[string]func(request) answer{
		"a 404":             func(request) answer { return answer{status: 404, title: "Not found"} },
		"the home page":     func(request) answer { return answer{title: "Home"} },
		"a 200 that echoes": func(r request) answer { return answer{title: "Die Seite " + r.Path + " gibt es nicht"} },
		"a 410 with a long one": func(r request) answer {
			return answer{status: 410, title: strings.Repeat("We are sorry. ", 9) + r.String()}
		},
	} {
		specimen{name, withErrorPage(5, 1, errorPage), 5, 200}.checkNoisyTrap(t)
		specimen{name + " and a long menu", withErrorPage(20, 6, errorPage), 20, 700}.checkTrap(t)
	}
	specimen{"relative embeds", withErrorPage(4, 1, func(request) answer {
		return answer{title: "Home", extra: `<img src="img/logo.png"><link rel=stylesheet href="css/a.css"><script src="js/a.js"></script>`}
	}), 4, 300}.checkTrap(t)
	specimen{"numbered folders", func(r request) answer {
		return answer{title: "Home", links: []string{"2019/", "2020/", "page/2/", "about/", "v1/"}}
	}, 0, 400}.checkTrap(t)
	specimen{"a return address that grows", func(r request) answer {
		back := url.QueryEscape(r.RequestURI())
		return answer{title: "Sign in", links: []string{"/enter?next=" + back, "/join?next=" + back, "/lost?next=" + back}}
	}, 0, 400}.checkTrap(t)
}

// A calendar has a page for each month, and perhaps for each day.
type calendar struct {
	month, day func(time.Time) string // their URLs
	heading    func(t time.Time, ofDay bool) string
	steps      []int // in months
	hidesDays  bool  // a month's page does not show which days have events
	events     []time.Time
}

var today = time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)

func monthsAway(months ...int) (days []time.Time) {
	for i, n := range months {
		days = append(days, today.AddDate(0, n, (8+11*i)%28))
	}
	return days
}

func (c calendar) site() site {
	return func(r request) answer {
		target := r.RequestURI()
		var event int
		if r.scan("/event/%d", &event) {
			return answer{title: "Event", extra: prose(event), real: target}
		} else if target == "/" {
			return answer{title: "Home", links: []string{c.link(c.month, today, false)}}
		}
		at, ok := calendarPages.Load(target)
		if !ok {
			return answer{}
		}
		return c.page(at.(calendarPage))
	}
}

func (c calendar) page(at calendarPage) answer {
	a := answer{title: c.heading(at.Time, at.ofDay)}
	for i, event := range c.events {
		if event.Equal(at.Time) || !at.ofDay && !c.hidesDays && event.Format("200601") == at.Format("200601") {
			a.extra += fmt.Sprintf(`<a href="/event/%d">%s</a>`, i, word(i))
		}
	}
	if at.ofDay {
		a.links = []string{c.link(c.month, at.AddDate(0, 0, 1-at.Day()), false)}
		return a
	}
	for _, step := range c.steps {
		a.links = append(a.links, c.link(c.month, at.AddDate(0, step, 0), false))
	}
	for day := at.Time; day.Month() == at.Month(); day = day.AddDate(0, 0, 1) {
		if c.day == nil {
			a.extra += fmt.Sprintf("<td>%d", day.Day())
		} else {
			a.extra += fmt.Sprintf(`<td><a href="%s">%d</a>`, c.link(c.day, day, true), day.Day())
		}
	}
	return a
}

func layout(layout string) func(time.Time) string {
	return func(t time.Time) string { return t.Format(layout) }
}

var (
	germanMonths  = strings.Fields("Januar Februar März April Mai Juni Juli August September Oktober November Dezember")
	russianMonths = strings.Fields("январь февраль март апрель май июнь июль август сентябрь октябрь ноябрь декабрь")
)

func headings(month, day string, names []string) func(time.Time, bool) string {
	return func(t time.Time, ofDay bool) string {
		text := t.Format(map[bool]string{false: month, true: day}[ofDay])
		if names != nil {
			text = strings.Replace(text, t.Month().String(), names[t.Month()-1], 1)
		}
		return text
	}
}

func calendars() map[string]calendar {
	english, numeric := headings("January 2006", "Monday, January 2, 2006", nil), headings("month 2006-1", "day 2006-1-2", nil)
	unix := func(view string) func(time.Time) string {
		return func(t time.Time) string { return fmt.Sprintf("/view.php?view=%s&time=%d", view, t.Unix()) }
	}
	named := func(folder string, names []string) func(time.Time) string {
		return func(t time.Time) string {
			return fmt.Sprintf("/%s/%d/%s/", folder, t.Year(), url.PathEscape(names[t.Month()-1]))
		}
	}
	persian := func(t time.Time) string { return fmt.Sprintf("/taqvim/%d/%d", t.Year()-621, t.Month()) }
	return map[string]calendar{
		"in the query":  {month: layout("/cal?y=2006&m=1"), day: layout("/cal?y=2006&m=1&d=2"), heading: numeric},
		"in the path":   {month: layout("/events/2006-01/"), day: layout("/day/2006-01-02/"), heading: english},
		"without marks": {month: layout("/?m=200601"), day: layout("/?m=20060102"), heading: headings("2006年1月", "2006年1月2日", nil)},
		"in Unix time":  {month: unix("month"), day: unix("day"), heading: english},
		"in German":     {month: named("termine", germanMonths), day: layout("/termine/tag-02.01.2006.html"), heading: headings("January 2006", "2. January", germanMonths)},
		"in Russian":    {month: named("afisha", russianMonths), heading: headings("January 2006 г.", "", russianMonths)},
		"by offset": {heading: english, month: func(t time.Time) string {
			return fmt.Sprint("/agenda?offset=", 12*(t.Year()-today.Year())+int(t.Month()-today.Month()))
		}},
		"in a token": {heading: english, month: func(t time.Time) string {
			return "/agenda?state=" + base64.RawURLEncoding.EncodeToString([]byte(t.Format(`{"view":"2006-01"}`)))
		}},
		"in another era": {month: persian, heading: func(t time.Time, _ bool) string { return persian(t) }},
	}
}

func TestCalendarsEndWithAllTheirEvents(t *testing.T) {
	for name, c := range calendars() {
		c.steps, c.events = []int{-1, 1, -12, 12}, monthsAway(-1, 0, 2)
		specimen{name, c.site(), 3, 1500}.checkTrap(t)
		c.steps = []int{-1, 1}
		specimen{name + ", by months", c.site(), 3, 1500}.checkTrap(t)
		c.events = monthsAway(-150, -100, -50, 40, 95, 160, 230)
		specimen{name + ", far apart", c.site(), 7, 9000}.checkTrap(t)
		c.events = monthsAway(-84, -85, -90)
		specimen{name + ", empty for seven years", c.site(), 3, 3500}.checkTrap(t)
		if c.day != nil {
			c.hidesDays, c.events = true, monthsAway(-27, -18, -9, 8, 16, 25, 34)
			specimen{name + ", shown only on their days", c.site(), 7, 6000}.checkTrap(t)
		}
	}
	c := calendars()["in the query"]
	c.steps, c.events, c.hidesDays = []int{-1, 1, -12, 12}, monthsAway(-1, 0, 2), true
	specimen{"a calendar", c.site(), 3, 1500}.checkNoisyTrap(t)
}

func item(r request) (answer, bool) {
	var n int
	ok := r.scan("/item/%d", &n)
	return answer{title: word(n), extra: prose(n), real: r.Path, links: []string{"/"}}, ok
}

func listOf(items ...int) (markup string) {
	for _, n := range items {
		markup += fmt.Sprintf(`<a href="/item/%d">%s</a> <b>%d.50</b>`, n, word(n), n)
	}
	return markup
}

// shop has sixty items. Its filters and its order are the digits of a number in base four, in which zero chooses nothing.
func shop(filters int, spell func(choices []int) string, heading func(request, []int) string) site {
	return home(func(r request) answer {
		if a, ok := item(r); ok {
			return a
		}
		choices := make([]int, filters)
		if known, ok := shopPages.Load(r.RequestURI()); ok {
			copy(choices, known.([]int))
		} else if r.Path != "/shop" {
			return answer{}
		}
		a := answer{title: heading(r, choices)}
		for i := range 4 * filters {
			other := slices.Clone(choices)
			other[i/4] = i % 4
			shopPages.Store(spell(other), other)
			a.extra += fmt.Sprintf(`<a href="%s">%s</a>`, spell(other), word(1000+i))
		}
		var items []int
		for n := range 60 {
			n = n * []int{1, 7, 11, 13}[choices[0]] % 60
			fits := true
			for i, choice := range choices[1:] {
				fits = fits && (choice == 0 || int(mix(uint64(n), uint64(i))%3) == choice-1)
			}
			if fits {
				items = append(items, n)
			}
		}
		a.extra += fmt.Sprintf("<p>%d results</p>", len(items)) + listOf(items...)
		return a
	}, "/shop")
}

func chosen(choices []int, text func(filter, choice int) string) (texts []string) {
	for i, choice := range choices {
		if choice > 0 {
			texts = append(texts, text(i, choice))
		}
	}
	return texts
}

func TestFiltersAndOrdersEnd(t *testing.T) {
	label := func(filter, choice int) string { return word(1000 + 4*filter + choice) }
	spellings := map[string]func([]int) string{
		"words": func(c []int) string {
			return "/shop?" + strings.Join(chosen(c, func(f, c int) string { return word(2000+f) + "=" + label(f, c) }), "&")
		},
		"numbers": func(c []int) string {
			return "/shop?" + strings.Join(chosen(c, func(f, c int) string { return fmt.Sprint(word(2000+f), "=", c) }), "&")
		},
		"all numbers": func(c []int) string {
			return "/shop?" + strings.Join(each(0, len(c), func(f int) string { return fmt.Sprintf("f%d=%d", f, c[f]) }), "&")
		},
		"folders":  func(c []int) string { return "/shop/" + strings.Join(chosen(c, label), "/") },
		"one list": func(c []int) string { return "/shop?filter=" + strings.Join(chosen(c, label), ",") },
	}
	titles := map[string]func(request, []int) string{
		"one title": func(request, []int) string { return "Shop" },
		"an echo":   func(r request, _ []int) string { return r.RequestURI() },
		"labels":    func(_ request, c []int) string { return "Shop: " + strings.Join(chosen(c, label), ", ") },
	}
	for spelling, spell := range spellings {
		for title, heading := range titles {
			specimen{spelling + " under " + title, shop(7, spell, heading), 60, 1800}.checkTrap(t)
		}
	}
	specimen{"a shop", shop(7, spellings["words"], titles["one title"]), 60, 900}.checkNoisyTrap(t)
}

// pager lists so many items, and links to a next page for ever. beyond says which page it shows after the last, if any.
func pager(format string, items, perPage int, beyond func(page, pages int) int) site {
	return home(func(r request) answer {
		if a, ok := item(r); ok {
			return a
		}
		n, pages := 1, (items+perPage-1)/perPage
		if r.RequestURI() != "/news" && !r.scan(format, &n) {
			return answer{}
		}
		a := answer{title: fmt.Sprint("News, page ", n), links: series(format, max(2, n-1), n+2)}
		if n > pages {
			n = beyond(n, pages)
		}
		for i := (n - 1) * perPage; i < min(n*perPage, items); i++ {
			a.extra += listOf(i)
		}
		return a
	}, "/news")
}

func TestEndlessPagersEnd(t *testing.T) {
	ends := map[string]func(int, int) int{
		"empty pages":   func(n, _ int) int { return n },
		"the last page": func(_, pages int) int { return pages },
		"the first":     func(int, int) int { return 1 },
		"all again":     func(n, pages int) int { return 1 + (n-1)%pages },
	}
	specimen{"one that never had an item", pager("/news?page=%d", 0, 10, ends["empty pages"]), 0, 1200}.checkTrap(t)
	for name, beyond := range ends {
		specimen{name, pager("/news?page=%d", 95, 10, beyond), 95, 900}.checkNoisyTrap(t)
		specimen{name + " after one", pager("/news/page/%d/", 7, 10, beyond), 7, 300}.checkTrap(t)
		if name != "all again" { // That looks like a catalogue whose pages link to their shelves.
			specimen{name + " of single items", pager("/archiv-%d.html", 30, 1, beyond), 30, 300}.checkTrap(t)
		}
	}
}

func TestLinksWithClocksAndTokensEnd(t *testing.T) {
	for name, link := range map[string]func(request) string{
		"a token in the path": func(r request) string { return "/go/" + token(r, hexDigits, 12) },
		"a short token":       func(r request) string { return "/go?x=" + token(r, base64URL[26:52], 6) },
		"a clock":             func(r request) string { return fmt.Sprint("/now?t=", 1_799_400_000_000+r.random.IntN(1e6)) },
		"a random number":     func(r request) string { return fmt.Sprint("/now?r=", r.random.Float64()) },
	} {
		specimen{name, func(r request) answer {
			return answer{title: "Weather", links: []string{link(r), link(r), link(r)}, extra: noises["a clock"](r) + noises["tokens"](r)}
		}, 0, 400}.checkTrap(t)
	}
}

// Sites remember what the URLs that they have written stand for, and so need no parser for each spelling.
var calendarPages, shopPages sync.Map

type calendarPage struct {
	time.Time
	ofDay bool
}

func (calendar) link(spell func(time.Time) string, t time.Time, ofDay bool) string {
	calendarPages.Store(spell(t), calendarPage{t, ofDay})
	return spell(t)
}
